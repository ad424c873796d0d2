# What broke at 1,000 brokers

The scenarios passed their correctness checks on 18 local brokers at the first attempt. At 1,000 brokers the cluster formed in
31 s and created 100,000 topics in 1.7 s, and then collapsed before any fault. Each run was expensive, so every
figure is one run, and several changes often share a run. Where a change was not measured alone, the table says so.

## Congestion that sustained itself

The first setup subscribed to 1.3 million idle ranges and started 54,000 first appends at once, on cold JVMs, with 20 brokers per
8-core machine. A machine's tunnel carried about 110,000 packets/s at most. After two minutes, one sampled broker had
appended 5 records, saw 469 members as unreachable, and sent about 1,800 shard leader probes per second. The median round trip was 1 s.

The cause was a rule that is right for one shard: after 200 ms of silence, probe a voter every 25 ms. Under congestion all 128
shards are silent, on every broker. Gossip and the client had the same form of defect: a timeout caused more traffic than a success.

| Run | Changes | Result |
|---|---|---|
| 1 | | Collapse during setup. |
| 2 | Fast probes only for a leader that gossip suspects; at most 24 unanswered probes per broker | Probes fell to 90–200 per second. Still collapsed: gossip now sent 1,000–1,900 datagrams/s per broker. My guess that probes were the only cause was wrong. |
| 3 | The setup ramps its appends, and subscribes afterwards | Setup took 65 s. At 50,000 records/s, the rack loss collapsed the cluster again. |
| 4 | Twice the machines. Refuted suspicions extend gossip timeouts; late probes delay verifications; false timeouts extend a client's limits | No collapse. Stall 12.8 s, burst 8.7 s. The share of hardware and of code is unknown. The native stampede had not ended after 90 s. |
| 5 | The next three sections; 21 client machines instead of 9; 20,000 records/s | Stall 1.5 s, burst 6.8 s. Data center loss: stall 35.9 s. |
| 6 | | Decommissioning 50 brokers had not ended after 100 s. |
| 7 | The last two sections | Data center loss 8.5 s, decommissioning 22 s, burst 4.7 s, stall 3.3 s. |

Run 3 changed the workload, not the system. The [second series](#second-series-25-brokers-per-core) removed that ramp again.

## A segment that only its dead leader knew

In run 4, all but 51 of 105,557 segments were replaced within 4.6 s, and 37 waited until the shard saw their leader as dead. The
explanation that fits is a leader that stopped between the commit of an opening and its message to the followers. A broker that
reads such a range now names the segment to a follower if gossip suspects the leader. That tail did not recur in runs 5 and 7.
Letting the shard act on suspicion would also work, but only after its 3 s scan delay.

## The balancer moved noise

One record gives a range a smoothed rate of about 180 bytes/s. The balancer moved such ranges 128 at a time: about 1,200 rolls per
broker during setup, and so many idle handovers that a rack held 105,000 active segments instead of 156,000. They now move only
to a broker near half of the mean load or below. Rolls fell to about 470 per broker. This may contribute to the slow ramp of new brokers.

## Clients abandoned busy survivors

A client closed a connection after 600 ms of silence, and a probe after 1.5 s. Ten thousand clients that connect to two followers
exceed both, and each retry is another connection. A new connection now gets 3 s if the client has just seen a timeout, and the
probe limit doubles. The stampede then ended in 6.5 s. The 1.4 s of run 5 is discarded, because its fault was applied 8 s late.

## Optional work delayed recovery

Losing a data center needs 430,000 recoveries, for which clients wait, and 870,000 rolls, for which nobody waits. Each broker has
only about five recoveries per shard, so four requests in flight meant no batching, and shard leaders kept changing for 30 s. Range
operations now wait for the previous response unless eight are queued, and unfinished transitions use up the limit on planned
rolls. Together: 35.9 s to 8.5 s. The price is a slower replacement after a rack loss (5.3 s to 8.5 s), and perhaps its longer stall.

## Progress polls scanned every shard

Each decommission poll made all shard leaders scan their segments. With 50 brokers polled twice a second, only 11 of 128 shards
answered a status request. Callers on one broker now share a scan, and the scenario polls every 3 s.

## Footprint

| Change | Private memory of an empty broker |
|---|---|
| Serial collector, C1 | 60–66 MB |
| Class cache, mapped without relocation | 47–51 MB |

With 3,900 replicas, a host averaged 97 MB without the cache (after a rack loss) and 74 MB with it (before one). The training run
first produced an empty cache: the four JVMs shared one output path, and it worked only for the one that started last. Eight
disk read threads took brokers to 34 threads during catch-up reads, so a small node has one.

## The harness

- Parts synchronize and exchange histograms through a topic of the cluster, so they need no second channel.
- The history checker's load covers churn, bursts and stampedes. The bulk load keeps the generator's own verifier.
- The first starvation attempt had no effect: Linux grouped the 15 busy loops by session, so the broker still got half a core.

## Second series: 2.5 brokers per core

These runs used 4-core machines with 10 brokers each, the density of the first collapse, and an unpaced setup. Each broker had
1,300 ranges. Other parts of the broker changed between runs, and machine speeds differed by a factor of 2, so a row shows what
changed most, and not a controlled experiment. In the 90-broker runs, a rack is a third of its data center. Runs 12 to 15 and 17, and
the controls, had extra diagnostic logging.

| Run | Brokers | Changes | Result |
|---|---|---|---|
| 8 | 90 | None (9da1021); data on a loop device | Hosts 50% busy without load. Decommission p99 1,655 ms, rack stall 4.8 s, repair p99 272 ms. Starvation to 5%: p99 1.6 s, 5,122 recoveries. |
| 9 | 90 | [Balancer](load-balancing.md), shedding when starved, paced [repair](repair.md) | New brokers wrote after 5.9 s, with 0.77 of the mean. Decommission p99 868 ms. Starvation to 5% got **worse**: 6.5 s, 14,966 recoveries. A stall of 10 s. |
| 10, 11 | 90 | Paced decommission, batched repair orders; starvation is 20% from here on | Decommission p99 238 and 264 ms. Starvation 1.5 and 1.7 s. Stalls of 11 and 6 s, both 32 s after the rack loss. |
| 12, 13 | 90 | No full collection for the code cache; relays and suspended heartbeats; cheaper health scans | Decommission p99 169 and 153 ms. Starvation 0.5 and 0.7 s. The late stall remained: 7.0 and 3.8 s. |
| 14 | 90 | All waiting connections are accepted | Links in the cold start were down for at most 3 s, from 19 s. Data center loss: 27.9 s. Starvation as the first fault: 1.3 s, 7,446 recoveries. |
| 15 | 90 | Recovery window, rotated shard order; gentle shedding | Data center loss 8.7 s, but paused instead of cut off, and on warmer code. |
| 16 | 1,000 | About 389ad6c | Setup 48 s, no collapse. Data center loss 62 s for about 0.01% of the appends. Decommission p99 831 ms, repair p99 180 ms. |
| 17 | 300 | About b5365da: fewer retries, slower repair, fewer balancing rolls | Data center loss 5.1 s, decommission p99 78 ms, repair p99 37 ms, rack stall 1.4 s. |
| 18 | 1,000 | About 7ac87d5 | See [docs/scale.md](../docs/operating/scale.md). |

### One connection per loop iteration

Three runs had a stall of 6 to 11 s about 32 s after the rack loss. I suspected, in turn, the replacement of shard voters, a
long task, a collection, and TCP retransmissions. Logging every long task found nothing. Logging the client's links did: it
reconnected to a broker whose timers were at most 0.5 s late, and got no answer within 1.5, 3 and 6 s.

Netty's epoll listener accepted one connection per iteration, whatever its configured limit, because it compares the accepted
descriptor with a byte count to decide whether to continue. With iterations of 200 ms, a broker accepted five connections per second,
most of which their clients had already abandoned. A test with 20 waiting connections saw one accept. `BatchAcceptPolicy` fixes
it. The first series had treated the symptom with longer client timeouts; whether this defect caused its collapse was not tested.

### A full collection for the code cache

Every small broker paused once, for 100 to 570 ms, mostly during its first fault. The cause was `CodeCache GC Threshold`:
compiling the failure paths crossed the default threshold, and the serial collector answers with a full collection. With
`-XX:SweeperThreshold=90`, recoveries during a decommission, which are all false, fell from 556 and 1,590 to 31 and 0.

### Everybody asked the same shard

Recoveries and rolls started in range id order, so that one broker's batch shares a Raft commit. But all brokers then asked shard 0
first, and started all their recoveries within milliseconds. Calls timed out after 2 s and were repeated, with waiting appends in
the same queue. The order now starts at a different shard on each broker, and work for which no append waits has a window of
4,096 divided by the broker count, and at least 24.

At 1,000 brokers that was not enough. The majority side counted 582,000 expired waits and 1.1 million overload refusals over the
run, a fifth of the refusals on one host. A simulation of 450 brokers had no stall above 0.6 s, so the cause was CPU time and not the protocol. These
changed together before run 17:

- A subscriber that waits for a queued recovery no longer times out every 3 s, looks up its topic and returns.
- A follower takes its own share first, and leaves a segment that the other follower has fenced.
- Planned rolls use the same window, and their minimum rate is 5 per second instead of 20.
- Leader probes are limited to 40 per second after a burst. The isolated side had been 95% busy.

### Starvation

A broker counts as starved when its timers keep running late while it uses under 15% of a core. It then gives up shard
leadership and moves its hottest ranges. Comparing loop delays with peers was rejected: a busy shard leader would look the same.

Shedding hundreds of ranges at once used up the little CPU time that the broker had. Run 15 alternated gentle shedding and none:

| Fault | Shedding | p99 | Longest append | Recoveries |
|---|---|---|---|---|
| First | Gentle | 692 ms | 9.2 s | 2,622 |
| Second | None | 220 ms | 1.0 s | 69 |
| Third | Gentle | 184 ms | 0.7 s | 3 |
| Fourth | None | 195 ms | 0.7 s | 39 |

So shedding gains little within 10 s. What matters is whether the code is compiled: in the first fault, the compiler took a quarter
of a starved broker's CPU time, and two of nine became silent for long enough to be replaced.

### Measurements that disturbed the measurement

- A health scan built protobuf maps and streams for each segment, and took up to 1.5 s. It now judges each replica once, in slices.
- The Kafka stampede client sent no ApiVersions request, so it got all 1,000 broker addresses in each response, and the load
  generator saturated: 8.0 s. It now names itself as the Java client does. That is an easier workload, so both figures are reported.
- Rereading 108,000 ranges per consumer took 18 s in run 16, against 70 s for 65,000 before. No change was aimed at it. Each consumer
  now had its own bootstrap brokers, and connections were accepted faster.

## Not tried

- Warming up the failure paths of small brokers, as larger ones do. It would lengthen their start by seconds.
- A repair rate that follows the measured append latency.
- Placing shard leaders by host speed. The slowest host's shards set the tail of every mass recovery.
