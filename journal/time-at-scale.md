# Where the time goes on many hosts

## Questions that one machine cannot answer

1. With 1,000 small brokers, 1.3 million ranges and 2,000 clients: in each phase of the main job, do the hosts compute, send, write or wait, and which hosts finish last? One machine holds 100 such brokers, and they
   share one disk and have no network. The cluster is that of the run of 0.2, so that the figures are comparable: 100 broker hosts of 4 cores and 25 client hosts of 8.
2. Does the stall of 120 s in a data center outage return at that size?
3. With one broker per host, on 48 of the same hosts: what does an append wait for at 30,000 records/s per broker?
4. The first run collapsed during the start, so questions 1 and 2 stayed open. The simulator shows the fix only up to 96 brokers, and without the cost of real packets. Does it hold on the same cluster?
5. Do the three failure targets hold at the design point of 4,000 brokers, 512 shards, 400,000 topics and 5.2 million ranges? The simulator has no cost for real packets, connections or heaps. At 10 brokers per 4 cores the hosts are already
   80% busy, so the smallest cluster for this has 400 such hosts, and 50 for the clients.
6. The return of a data center stalled appends for 17 s, and its fixes are shown only in the simulator. One machine's scenario has no clients on the side that is cut off. Do they help on real hosts? The ratio of ranges, clients and
   cores per shard decides that, so 27 broker hosts and 6 client hosts suffice.

**This is not the user's full size.** That is 4,000 brokers of 32 cores. The largest cluster that could be had was 2,048 cores, so the brokers are small, and the rates far lower.

## Method

The commands are in [docs/operating/scale.md](../docs/operating/scale.md#on-many-hosts), and the [recorder](../docs/operating/benchmarking.md#where-the-time-goes) sampled each host once per second. Each figure is from **one run**.
The hosts are virtual machines 2 to 3 ms apart, whose processors differ by up to a factor of 2. All packets pass through a user-space tunnel, which takes about 115 µs of CPU time per packet, summed over both ends:
100 cores at about 860,000 packets/s. "Sending" below is the tunnel plus the kernel time of the event loops. The recorder and its scrapes take about 4% of a host, and are counted in "other".

## The table: 1,000 brokers on 1b772021

The faults ran one after another at 25,000 records/s. All 33.6 million records were read again at the end, with no violation and no failed operation.

| | Create 100,000 topics | First record in 1.3 million ranges | 25,000 records/s | 1 million/s offered | Silent rack | Data center cut off | Its return |
|---|---|---|---|---|---|---|---|
| **Took** | 5.1 s | 41.7 s | p50 12 to 17 ms, p99 120 to 230 ms | 750,000/s; p99 25 s | Stall 6.9 s | Stall 4.4 s | Stall 16.9 s |
| **Limit** | 0.05 s | 1 s | 5.5 ms | 1.2 million/s | 0.8 s | 0.8 s | None needed |
| Client hosts done: half; 90%; last | 3.8; 4.1; 5.1 s | 32.8; 33.0; 41.6 s | | | 1.9; 2.5; 6.9 s | | 14.0; 16.7; 16.9 s |
| Broker hosts done: half; 90%; last | 5; 5; 5 s | 32; 38; 39 s | | | 20; 25; over 25 s | 32; 37; 40 s, with the return | |
| Computing: loops; compiler and collector | 15; 8% | 30; 9% | 25; 4% | 32; 6% | 24; 3% | 32; 6% | 32; 6% |
| Sending | 18% | 30% | 32% | 34% | 31% | 31% | 32% |
| Disk threads; other threads | 5; 3% | 3; 4% | 7; 3% | 5; 4% | 7; 3% | 4; 4% | 3; 4% |
| Stolen by the hypervisor; idle | 5; 47% | 10; 14% | 7; 20% | 14; 4% | 7; 24% | 10; 13% | 12; 11% |
| Disk busy | 17% | 16% | 34% | 23% | 30% | 18% | 15% |
| A loop runs; waits for a core | 8; 11% | 16; 44% | 14; 31% | 17; 62% | 13; 29% | 16; 42% | 16; 48% |
| Synced write, p50; p99, at most | 1; 4 ms | 8; 128 ms | 4; 32 ms | 16; 256 ms | 2; 32 ms | 4; 64 ms | 8; 128 ms |
| The last tenth of the broker hosts | Like the others | 10% more ranges, and 1.5 shards instead of 1 | 1.0 cores stolen instead of 0.2; 18% slower processors | 9% more records | 7 times the recoveries | 1.9 shards instead of 1 | 2.5 times the recoveries |

The shares are of the broker hosts' CPU time, until 90% of them were done. A broker host is done with a failure when it has recovered 98% of its segments, most of which are quiet and wait for the background budget.
The shares at 25,000 records/s are from the 15 s after the first records, which had a p50 of 37 ms and a p99 of 371 ms; the latencies are those of the later baselines. Client hosts were at least 54% idle, except at the highest rates.

| Limit | How it is counted |
|---|---|
| Create | 780 topics per shard, at 10 µs on each of three voters, plus a few round trips |
| First record | 0.1 ms per range for a read, three applies, three replicas and three subscriptions, and 20 µs per lookup, are 160 core-seconds. Four packets per pair of broker and shard, and as many for the clients, are 250. There are 400 cores. |
| Append | 1 ms of linger, two round trips of 2 ms, and a synced write. A lone record needs 15 packets, or 1.9 ms of CPU time here, which is 47 cores at this rate. The brokers and the tunnel used 290. |
| Rate | With rounds of 10 ms, a broker at 1,000 records/s needs about 25 packets per round, which is 0.31 of its 0.4 cores. This is an estimate. |
| Stall | The failure timeout and a few round trips, as measured on nine idle brokers |

**The hosts are busy, with small messages.** A loop runs for a sixth of the time, and waits for a core two to four times as long, so every hop of an append waits in the run queue. The disks are no limit. The profile is flat:
in a calm period, no component has over 7% of a broker, and gossip, the collector and the Raft journal have 5 to 7% each. The tail of steady load is the hosts with steal time. The brokers on them were degraded 321 times in 12 minutes,
over 40% of that on ten hosts, which probably caused most of the 920,000 planned rolls that were not for balancing.

| Other scenarios of that run | Result | Target |
|---|---|---|
| 100,000; 300,000 records/s | p50 84 and 340 ms, p99 0.6 and 20 s. The second ran after the faults, which had spread a team over 28 leaders instead of 12. | 50 ms at 1 million |
| Silent rack: 20,000 new topics each hold a record | 7.2 s | 5 s |
| Its 172,000 active segments are replaced | 127,000 were left after 25 s, because a lost follower causes a roll only after 30 s | 10 s |
| One shard without a quorum: p99 of other topics | 119 ms, from 120 | Met |
| Stampede of 10,000 clients: native; Kafka | 10.4; 20.4 s. One loop, with 0.2 to 0.3 cores, accepts them all. | 3 s |
| 50 brokers join: all take appends; the least loaded at 30 s; longest append | 12.6 s; none; 2.7 s, which the baselines also reach | 10 s; half its share; 250 ms |
| 50 brokers leave | 131 s | |
| Private memory of a broker, mean and maximum; threads | 150 and 226 MB; up to 33 | 100 MB; 24 |

## The table: 3,800 brokers on a4b73d31

There were 400 broker hosts and 50 client hosts, 512 shards, 400,000 topics and 5.2 million ranges. The other 200 brokers were to join later.

| | Initialize | Create 400,000 topics | First record in each range | No load | 100,000 records/s† | Silent rack and 20,000 creations† |
|---|---|---|---|---|---|---|
| **Took** | 68 s | 14.5 s | 99 s | 0.07 cores per broker | p50 34 ms, p99 301 ms | Stall 7.2 s; topics 3.3 s |
| **Limit**, counted as above | A few seconds | 0.05 s | 1 s | Gossip's probes | 5.5 ms | 0.8 s |
| Client hosts done: half; 90%; last | | 9.2; 11.1; 14.5 s | 68; 74; 99 s | | | 2.0; 5.7; 7.2 s |
| Broker hosts done: half; 90%; last | 61; 61; 73 s | 13; 13; 15 s | 59; 61; 81 s | | | 30; 40; 44 s |
| Computing: loops; compiler and collector | 11; 4% | 14; 3% | 34; 8% | 10; 1% | 24; 2% | 25; 2% |
| Sending | 10% | 14% | 29% | 15% | 25% | 26% |
| Disk threads; other threads | 0; 4% | 3; 3% | 3; 4% | 0; 3% | 6; 4% | 5; 3% |
| Stolen; idle | 13; 58% | 12; 51% | 13; 9% | 15; 56% | 13; 27% | 12; 27% |
| A loop runs; waits for a core | 6; 7% | 7; 8% | 17; 53% | 5; 5% | 13; 21% | 13; 22% |
| The last tenth of the broker hosts | 1.1 cores stolen instead of 0.3 | 0.6 stolen instead of 0.2 | Like the others | | 1.6 stolen instead of 0.3 | They held the rack's followers |

† **The planned scenarios did not run.** After the first steady phase, whose p99 was 19 s, the coordinating generator asked for the segment counts of all brokers, timed out and exited. I waited for a line in its log instead of watching its
process, and noticed that only after 4.5 minutes, which used up the time for the stampede, the growth and the outage. These two columns are from `seglog bench` on 480,000 further ranges, with a rack paused by hand. Four of its
50 generators are missing from them: one had not ended, and three failed with "no broker is reachable". Two of those three had lost 3 to 5 of their 8 cores, and stalled for 12 and 21 s.

The initialization waited for the slowest hosts to start their brokers: the median host took 42 s, and the last 108 s. No broker exited, and no shard split.

| Per broker or range | 1,000 | 3,800 | |
|---|---|---|---|
| CPU time per range for the first records | 6.4 ms | 14.9 ms | The reads per range rose from 2.7 to 4.6, and the planned rolls from 0.08 to 0.22. |
| Degradations in that phase, per 100 brokers | 5 | 11 | Each rolls about 3,000 segments, most of them quiet. |
| Gossip during the first steady phase | 18 KB/s | 54 KB/s | A suspicion or a degradation goes to every broker, and their number grows with the cluster. |

| Found at this size | Change |
|---|---|
| A client whose broker fell silent tried the next addresses, which were in the same rack, and did not use a connection that was answered after its fallback had changed. | It connects to random brokers, and the first that answers becomes the fallback. `BrokerSelectionTest`: up to 9.2 s before, under 4 s now. |
| The scenario selected its rack from 512 shards' counts for 3,800 brokers. | It uses the load reports. |

## The return of a data center, on 270 brokers

The same density, with 36 shards, 351,000 ranges and 6,750 records/s, and a third of the clients on the side that was cut off. There was one run of each build, and every record was read again without a violation.

| | a4b73d31 | 3c285430, with [the fixes for the return](failover-timeline.md) |
|---|---|---|
| Before the fault: p50; p99 | 27; 143 ms | 36; 262 ms |
| Longest append: at the cut; at the return | 3.0; 5.9 s | 2.5; 5.9 s |
| The worst second's p99 after the return | 3.2 s | 2.1 s |
| Shard reads at the majority side's leaders, in the 10 s after the return | 272,000 | 283,000 |
| A loop waits for a core in those 10 s | 42% | 44% |

**The fixes show no gain in the longest stall here,** although the simulator showed a factor of 2 to 3. The reads are as many as before, and probably the returned consumers' lookups, which only lost their priority.
The older build already has three smaller changes that the run at 1,000 brokers lacked, so 5.9 s against 16.9 s may be due to those or to the size.

## The collapse of the first run

On f1efc536, the first records never finished. Segments opened at 35,000 per second after 4 s, at 5,000 after 9 s, and at 3,000 after a minute, while the hosts stayed 95% busy. After five minutes, 21 shards were
reported unavailable, and 48,000 appends of the next phase failed. The run of 0.2 had taken 122 s for this step, which is the generator's timeout, so it had probably not finished either.

| In the first records' phase | f1efc536 | 1b772021 |
|---|---|---|
| Duration; segments opened | over 125 s; 776,000 | 41.7 s; all |
| Shard reads; commands | 28.9; 1.9 million | 3.4; 1.5 million |
| Broker CPU time | 28,000 s | 8,300 s |
| Stolen | 15% | 10% |

Each shard had 10 to 20 s of work, and each operation a timeout of 2 s. A timed-out operation stayed in the leader's queue, and its retry joined that queue. A relay that timed out was bypassed, so that all 950 brokers called the slow
leader themselves. Of 107 million metadata requests, 101 million were refused. `ColdStartTest` reproduces this with 48 simulated brokers.

| Option | Result |
|---|---|
| Refuse early, and let the origin retry after a delay | Not built. There are 120,000 pairs of broker and shard, so one poll per second and class is more packets than the useful work. |
| Heartbeats from a relay to its waiting brokers | Not built, for the same reason: 76,000 packets/s. |
| A window in each client | Not built. It needs the shard map to keep a dead shard from blocking others, and helps no Kafka client. |
| **Wait in silence while the shard answers others** | Chosen. With 96 simulated brokers of a tenth of a core, relays and 78,000 ranges: 12 s and 161,000 reads, against 82% done after 120 s and 1.1 million reads. Without relays both take 10 s, with 154,000 and 193,000 reads. |

The chosen design has five parts, which were measured only together: operations outlast their timeout in a backlog; a window keeps the leader's round trip below 0.5 s; a silent shard costs a second relay instead of
direct calls; pings slow down while requests wait; and the shard clients share one timer instead of 128. The wrong guess was that the collapse needs many senders per leader. Direct calls from 96 brokers did not collapse; the bypass of relays did.

## 48 brokers on their own hosts, on f1efc536

`teams`, with two teams per client host, in phases of 15 s after a cold 25 s at the highest rate.

| Records/s per broker | 30,000 | 20,000 | 10,000 | 5,000 |
|---|---|---|---|---|
| Acknowledgement p50; p99, ms (limit 5.5) | 30; 1,303 | 24; 1,122 | 19; 91 | 16; 115 |
| At the leader, p50; p99, at most | 16; 256 | 16; 1,024 | 8; 32 | 8; 64 |
| Synced write, p50; p99, at most | 2; 16 | 1; 16 | 1; 8 | 1; 8 |
| Computing; sending; disk threads | 13; 28; 6% | 11; 27; 5% | 9; 27; 4% | 8; 26; 4% |
| Stolen; idle | 15; 37% | 15; 42% | 15; 45% | 15; 46% |
| Stolen cores: the median host; the tenth with the most slow appends | 0.4; 0.7 | 0.4; 1.1 | 0.5; 0.8 | 0.4; 2.0 |
| Stolen on the client hosts | 28% | 29% | 29% | 25% |

These hosts mostly measure the hypervisor. At 10,000 records/s, the client hosts that lost over 4 of their 8 cores had a p50 of 31 to 42 ms, and those that lost under one 14 to 18 ms. The broker uses 0.7 to 1.0 cores, and the tunnel 0.9 at every rate.
The run says nothing about the target of 25 ms, except that a slow host sets the tail of its teams.

## What stands in the way

No phase is within twice its limit.

- **The cost of a message.** At 25 records/s per broker, a record takes 6 to 7 ms of broker CPU time, and its own path about 2.2 ms on one machine. The rest is gossip, Raft rounds for lookups and rolls, probes and sweeps, none above 15%
  of the profile. Each is a wake-up with cold caches. Less of it needs fewer, larger brokers per host, or one process for all brokers of a host.
- **Slow hosts are part of the load.** About a tenth lose a core or more at any time, and which ones changes within minutes. Handing over their quiet ranges costs about 8% of the CPU time, by estimate. Leaving those ranges
  would keep a third of a slow broker's records slow at this rate, so it was not built.
- **A producer's lookups are on the path of an append.** About one record in ten waits for a fresh range count, by the producer's limit of 3 lookups per second. At the user's rates every topic is busy, and none waits.
- **One loop serves a stampede,** at about 0.3 ms per connection on a third of a core.
- **Suspicions and degradations reach every broker,** so gossip per broker triples from 1,000 to 3,800 on such hosts.
