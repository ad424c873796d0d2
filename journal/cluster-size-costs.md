# Costs that grew with the cluster, and a simulation of 4,000 brokers

A study of single classes at 4,000 members found work per member on request paths, and the only large simulation charged no CPU time, so it could show no stall.
All times here are CPU times of single runs on a shared, overloaded host. The "before" figures are the study's.

## Costs

| Cost | Before | Change | After |
|---|---|---|---|
| Kafka Metadata response | 87 ms: each resize of Kafka's hash collection is quadratic for consecutive ids | All loops share one encoded array per version and network | 0.04 to 0.05 ms, with the simulated network's copy of the 147 KB |
| The member list | A sort after each load report, 73 to 160 µs | A sorted array, copied on demand; requests use cached views | No sort |
| `findCoordinator` | 13 to 80 µs | A cached array of the candidates' ids | 4.5 µs, still linear |
| `FailureDomains.of` | 0.8 to 1.9 ms per call | A view | Below 0.1 µs |
| The status | 92 KB per shard, and a connection to each shard leader | Counts only for requested brokers; the members travel with the shard's answer | 21 KB for the client, in 350 ms of virtual time (before the second change) |
| The status's pings | 4,000 in one task, whose replies exceed a receive buffer (from the code) | 64 every 2 ms | No silent broker in the simulation |
| Repair scans in a data center outage | Every 2 s, 0.3 to 0.6 s each | A scan after a change or at the end of a grace period. A seal with a missing copy scans only incomplete sets. | One per minute |
| A received snapshot | 0.4 to 0.5 s on the control loop | Decoded on the worker | Not measured |
| Leaders of a topic run, successors of a failed leader, peers for the cluster time | A sort of all members per request | One pass, or a view | Not measured |

A view names its scope: topology, confirmed status or liveness. One version for all changes would have been simpler, but suspicions are frequent just when brokers lack CPU time, and each would
encode the broker array again.

Presizing Kafka's collection was the study's first step, at 0.76 ms. Only DescribeCluster uses it, because Metadata must stay below 0.2 ms.

Two designs for the snapshot were rejected on paper. Dropping the old state and pausing the replica needs no second state in the heap, but stale listings and backups would read an empty shard.
Installing from the worker's callback is unsafe: a new leader may have appended acknowledged entries meanwhile. So the follower ignores the last chunk until the state is ready, and installs it
when the leader repeats that chunk. A start still decodes on the loop.

Usage sums needed no change. A chain keeps its total, so a broker's measurement visits its own ranges in slices, and does not depend on the cluster's size. The broker that measures quotas
still merges one answer per group of 64. Segment ages already had a jitter. Gray-failure probes use a fixed number of peers, and policy distribution is a tree, whose parent search is now binary.

## What the simulation's profile showed

`SimulatedCpu` charges fixed costs per task and byte, so a loop over all members is free in virtual time. Such costs appear only in a profile of the simulator itself.

| Phase | Share of the simulator's time | Cause | Change |
|---|---|---|---|
| Start of 1,000 | 7% | Each join made the group coordinator count the live members | An incremental count |
| Start of 4,000 | 39% | Each tick with a new member rebuilt the placement rings | As for the expansion |
| Expansion of 4,000 | 81%; the first 4.4 virtual seconds took 12 minutes | After each arriving record, a data loop rebuilt the rings, the failure domains and the set of its pair's initial brokers | Additions are admitted in batches from 500 members, and a rebuild makes no lookup per live member. Checked at 1,000; not rerun at 4,000. |
| Creating 400,000 topics | 8% | Every Raft message found its shard in a skip list | A hash map |
| Rack loss | 5% | Each suspicion made every broker compute its relay group again | A topology view |
| 15 s after the start | About 50% | Anti-entropy: every broker changes its record once after the initialization, and each exchange computes 512 checksums over all members | None. It is bounded per broker, and ends: the idle phase took 18 ms of CPU per second, and the later one with traffic 12 ms. |

The shard map's index is still rebuilt by the first read after a change, which took 13% of the initialization. A repair destination is still chosen by a pass over all members.

The run of 4,000 took 63 minutes, and preceded the changes of this table after its first row. Its stampede missed the goal of 3 s: 10,000 clients needed 4.8 s, and an unrelated append waited 2.8 s.
Their first appends took 4.5 s without a failure, so I suspect the cost of 10,000 connections on one small leader. I did not trace it. In the run of 1,000 with batched admission, one of 128,000 appends
during the expansion took 240 ms, also untraced.

## Fitting the simulation

The study extrapolated 22 GB for the members alone, and sharing their messages between simulated brokers looked necessary. It was not: four listeners per broker each kept their own map of older members,
and without those the whole run has about 28 GB of live objects. Simulated disks took 5 of the first 8 GB at 1,000 brokers, because each small commit is a padded block; blocks now omit their trailing zeros.

Time is the limit, at 17 s per virtual second on one thread. Filling every range of the rack's peers would have opened 1.3 million segments at 0.4 ms each, so only loops that replicate to the rack are filled.
I expected that to leave 150,000 segments on the rack. Topic runs spread leaders unevenly, so this rack led 37,000 ranges instead of 51,000, and held 112,000 segments. At 480 brokers it held 143,000.

The first small test never gave a new broker an append. Its 200 topics had started on 8 leaders, so the steady traffic was one range per broker after balancing, which cannot be divided. The simulation now
adds wide topics until every broker leads four. The first stampede could silence two replicas of an unrelated segment, which then waits by design; it now chooses its victims within the guarantees.

## Independent review

A status with counts for all brokers, which clients before 0.4 always request, asked all shards at once: 47 MB of encoded answers at 3,800 brokers and 512 shards. It did not finish within 2 minutes on brokers
with 256 MiB. A list of broker ids had no limit either, and was copied into every shard's request. Pending shard requests now cover at most 131,072 detailed brokers, which is 35 shards at that size, and a longer
list means all brokers. `DetailedHealthTest` checks the window; its duration at that size was not measured. A refusal was the alternative, but would end `cluster status` of 0.3 in every large cluster. Omitting the
counts would report brokers as empty.

Reading found no stale value in the views: each user reads only fields within its view's scope, and broker arrays are keyed by listener and version. One trigger of repair was missing: the exclusion of a member's
earlier data directory notified no listener, so its copies waited for the scan of the next minute. It now counts as a confirmed change. Stop blockers do not depend on the selected brokers, and both decisions that use counts name their broker. A decoded snapshot is
installed only at its own position, within a Raft request.

Three weaknesses remain, all from reading. Each shard compares its decoded snapshot with the heap budget alone, so simultaneous transfers can exceed it briefly. A replica that stops while it decodes keeps the
result for as long as the replica is referenced. The status starts again whenever a shard has split during its scan, so it can time out while hundreds of shards split.
