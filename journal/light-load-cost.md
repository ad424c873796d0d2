# What a lightly loaded broker sends and computes

With 1,000 small brokers at 25 records/s each, the hosts are 75 to 80% busy, so a failure has no CPU time to use ([the table](time-at-scale.md)). The aim was half the CPU time and half the packets per broker,
with the same failure detection. **It is missed.** On one machine, the CPU time fell by 14 and 24% in two runs and rose by 3% in a third, and the packets changed by -6, -9 and +4%. Two further gains show only at scale, or under a scrape.

## Method

`bin/scenario steady` ran on 10 or 20 small nodes with 1,300 ranges each, 25 records/s per broker, relays, and the round limit of ten brokers per four cores. The brokers and the load shared 4 cores of a busy 32-core virtual machine.
Each run had its own network namespace, so the kernel's counters give its packets, including those of the clients. A temporary Java agent counted frames, datagrams and timer runs, and async-profiler gave the shares.
The simulator ran 1,000 brokers and 128 shards with 3 records/s each, calm and with one broker paused per second.

## Who sends and computes what

Per broker and second before the changes, with 20 brokers on contended cores. The frames are from one run, and the CPU shares from another. The kernel counted 608 packets, of which 226 were pure TCP acknowledgements;
their split over the rows is calculated. A commit is one synced write, and there were about 75.

| Source | Frames or datagrams | With TCP acknowledgements, about | Timer runs | CPU, without sockets and wakeups |
|---|---|---|---|---|
| Appends and their replies | 45 | 65 | | 3% |
| Batches to followers, and their acknowledgements | 90 | 115 | 4 | 3%, and 15% for the commits |
| Pushes | 68 | 130 | | In the commits |
| **The record's path** | **203** | **310** | | |
| Commit notices, only with readers on followers | 17, not in this run | 34 | 24 | |
| Link heartbeats, on 3 to 4 quiet links | 32 | 65 | 20, with the sweeps | 1.7% |
| Raft: read rounds, entries, heartbeats | 40 | 75 | 10 | 7% |
| Lookups and other shard operations: client, relay, leader | 28 | 40 | 5 | 3% |
| Probes for gray failures, and reports of slow links | 54 | 75 | 43 | 2% |
| Pings | 10 | 15 | | |
| Gossip probes | 14 | 14 | 7 | 4.5% |
| Balancing: samples, reports and requests | 3 | 5 | 3 | 4.2% |
| Sweeps over led ranges | | | | 2.6% |
| Load reports; disk probes; the store's tick | | | 2; 0.5; 4 | 1.3; 1.1; 0.8% |
| Compiler; collector | | | | 2.7; 0.9% |
| Sockets, polls, wakeups and buffers of all rows | | | | About 40% |

The rows of the third column sum to 599 without the notices. A secured cluster also polls its access policy five times per second; these brokers sent no such request.

The native clients of one broker sent 22 appends, 4.7 metadata requests, 3.1 pings and 0.5 subscription commands per second. Their idle packets are the pings, at three packets each, and the consumers' 0.7 lookups.
Producers make 2.5 first lookups and 2.5 refreshes of range counts.

| Only at 1,000 brokers | Per broker |
|---|---|
| Calm, simulated | The same 13.4 gossip datagrams and 5.1 Raft frames per second. No message grows with the cluster. |
| One false suspicion per second, simulated | 34 more datagrams per second. Views and coordinator choices over all members take 7% of the simulator's time. |
| Real hosts, release 0.4 | 12 to 16 KB/s of gossip, 11 to 20 shard reads and 3 to 7 commands per second |
| The recorder's scrape, once per second | 4.4 young collections per second of 6.7 ms each, of which 3 were the scrape's |

## Kept

| Change | Gain by itself | Cost | Test |
|---|---|---|---|
| The metrics page is formatted on a platform thread. On a virtual one, the JDK's `BufferedWriter` starts small and grows by exactly each write. | 200 scrapes cause 20 collections instead of 587. A scrape allocated 24 MB. | One short-lived thread per scrape. It still takes 10 ms of CPU time, from 12.6. | `MetricsPageTest` |
| A ReadIndex round goes to the quorum that answered the last one first | 4 messages per round instead of 8. A lookup has at most 8.5 in all, from 12.1. Raft frames fell from 40 to 30 per second, in one run each. | A read waits 15 ms once if one of the two followers stops. | `LogReplicationTest`, `LightLoadCostTest`, `ShardFailoverTest` |
| A rumor is sent once along a regular graph, and probes repeat it | A false suspicion at 1,000 simulated brokers costs each 9.8 datagrams instead of 25.2. | 2.3 times the gossip bytes while 1,000 brokers start. A member whose five datagrams are all lost waits for a probe. | `GossipScaleTest` |
| A follower answers heartbeats, and a quiet link has one per 200 ms | 10 frames per second instead of 11.7, and by calculation 15 packets instead of 23 | On a quiet link, a leader may be 300 ms late instead of 350 before it counts as silent. A link with a rare record has 13.3 frames, and 20 packets. | `IdleLinkTest` |
| Sparse commit notices leave at once | No timer wakeup per record, of which there were 24 per second. A follower's reader gets the record 5 ms sooner. | By calculation, an eighth more notice frames at 25 commits per second | `FollowerReadTest` |
| Balancing samples at most one range per 32 appended bytes, and at least every 2 s | A third of the samples. Its share of the profile fell from 4.2% to about 1.6%. | A broker with little traffic on many ranges gathers groups in rounds of 2 s instead of 0.5 s. | `LightLoadCostTest` |

The commit message of the rumor graph says 38 datagrams. That figure is from whole simulated brokers, whose rumors include shard changes, and is not comparable.

| `GossipScaleTest` at 1,000 brokers, one seed, ms | Random receivers | The graph and probes | With random repeats after a large failure (kept) |
|---|---|---|---|
| A shard's new leader is known everywhere | 45 | 10 | 10 |
| A silent broker is suspected everywhere; the probes' phase gives 450 to 750 | 485 | 485 | 670 |
| A silent rack | 970 | 895 | 835 |
| A silent data center | 1,125 | **2,855** | 995 |

With a third of the members silent, a few have no live sender, and the pings to dead members used up the repetitions. Repetitions are now counted in ticks.

All changes together, without a scrape, against the same commit without them. There were 10 brokers with consumers on followers, and each figure is from 25 s. The runs alternated.

| Per broker and second | Without | With |
|---|---|---|
| CPU time, ms | 120; 119; 105 | 103; 90; **108** |
| Packets | 571; 599; 543 | 534; 547; **564** |
| Wakeups of the loop | 308; 358; 232 | 288; 332; **336** |
| Append p99, ms, on a busy host | 64; 40; 69 | 65; 36; 65 |

The third run without the changes had the fewest wakeups, probably because contention had turned its rounds on. That effect is as large as the gain.

## Not built

| Option | Why |
|---|---|
| Delayed TCP acknowledgements on every read | Linux waits at most 40 ms, and a consumer's connection has a push every 175 ms. By calculation it saves 35 packets, for a system call per read. A sender with a small congestion window could stall. |
| Raft responses on the request's connection | About 18 packets by calculation. The receiver of a response would need another proof of its sender's identity. |
| Suspended heartbeats | They make a failover depend on gossip, and [were removed](stability.md#suspended-heartbeats) for that. |
| No Raft heartbeat after other traffic | A gap could grow from two ticks to three, or the heartbeats of a broker's shards would no longer share frames. |
| Fewer gossip probes at light load | They detect correlated failures and refresh the loads that balancing uses. Half of the peer probes are 1.3% of the CPU time. |

## What stands in the way

- **The record's own path has 310 of the 600 packets,** and 340 with readers on followers. Half the packets would need all others gone, or records that wait for each other. Three consumers' pushes alone take 130.
- **The remaining CPU time is per wakeup.** The kernel has 27%, and no Java method over 1.2%. The optimizing compiler is the only known gain above 10%, and [was rejected](cpu-per-record.md#rejected) for its cold start.
- **A commit waits for the disk three times** on this ext4 without a journal: for its data, its inode and the flush. The large cluster also had 3.2 disk writes per commit.
- **Detection in 500 ms needs a heartbeat per link,** and quiet segments keep three to four old links open.

## Wrong guesses

- That consumers' checks of quiet leaders are most of the lookups. They are an eighth; producers make the rest.
- That periodic work added after 0.4, or a loop over all members, was large. Neither appears in the profile of a calm, unsecured cluster.
- That the collector's 6% on real hosts came from the load. Locally it had 0.9%, and the difference was the measurement's own scrape.
