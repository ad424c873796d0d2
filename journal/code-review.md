# Review of the code for release 0.2

A fresh reading of the code added since 0.1, made by a model that wrote none of it. A finding says whether it was run or only read.

## The read lease let one shard stall other topics

A Kafka fetch session has four uncached reads per data loop. A read of a sealed segment kept its reservation while it waited 3 s for the segment's shard, and the
consumer repeated it at once. Four lagging partitions of a dead shard thus blocked the older records of every other topic in that session, contrary to G4.
Release 0.1 has the same queue, but a reader needed the shard only at the end of a segment. With the [read lease](compaction.md#replaced-segments) it does so 5 s into every outage.

| `LaggingFetchIsolationTest`: 17 partitions of a dead shard and 17 others | Other partitions read within 1 s |
|---|---|
| Before | 5 |
| Listings go through `ShardMonitor`, which fails them at once after the first timeout | 17, at seeds 1 to 7 |

The first version of the test passed without a fix. It fetched by name, and the lookup of the name failed before any read began. A running consumer has the topic id.

Releasing the reservation during the listing was not built: each partition would then have a listing in flight, and the reads that follow would need a second queue.

The lease itself still costs availability, also in topics without compaction. While its shard is down, a Kafka reader stops 5 s after its segment stopped taking appends;
in 0.1 it could finish that segment and the leader's last four. G4 allows this, and the guarantees now say it. A longer lease for such topics would need the shard to store
when a topic became compacted, and to keep tombstones for that lease. It was not built.

## Group copies

Read only; no defect was found.

| Question | Answer |
|---|---|
| Can a stale copy admit a fenced commit? | Not after a later generation has stored a commit. The version is raised in the task that completes the `SyncGroup`, and every later write carries it. A new owner's offset fetch waits for that write too. |
| Can it bring a member back? | Yes, one that left or expired if the coordinator crashed before the next `SyncGroup` was stored. Nobody has committed in its place. Its partitions wait for its session timeout. |
| Is a copy used twice, or after a deletion? | No. The restore advances the epoch, and a deleted entry has no previous epoch. |
| A shard leader of 0.1 | It stores the sequence as 64 bits, and omits the previous epoch, so the members join again. |
| A receiver of 0.1 | It answers `UNSUPPORTED`, and gets the copy again every 5 s until it is upgraded. |

The lease has no wire format, and compaction is refused until every broker is upgraded. No mixed cluster was run for this review.

## Changes to existing tests

| Test | Change | Result |
|---|---|---|
| `CompactionTest`, tombstones between passes | It gained 30 s for a margin of 15 s. | Restored: 16 s. |
| `ImbalanceDetectorTest` | It moved from followers to leaders, so the followers' tolerance had no test. | Both limits are now tested on both sides. |
| `KafkaProtocolTest`, large listing | It accepts a listing in which no large topic has partitions. | Weaker, and kept: that now depends on the order of the shards. `KafkaListenerTest` still requires both outcomes. |
| `ShardIsolationTest` | It searches for the voters to pause. | As strict. Its precondition that fewer than half of the other topics stall fails at seeds 3, 5 and 7 of 1 to 7: with one follower pair per loop, three paused brokers of 12 can hold two replicas of most ranges. |
| `LoadPenaltyTest`, `RecoveryWindowTest`, `DelayedRecoveryTest`, `DataDamageTest`, `RangeCommandsTest`, `OffsetTableTest`, `LauncherTest` | They follow a changed design. | As strict for the new behavior. |
| `StreamsAcceptance`, `IdleLinkTest`, `LocalityTest`, `CpuShortageTest` | Exact counts, tighter limits or a further case | Stricter. |

## Structure

An append (`RangeLeaderStateMachine`, `ActiveSegment`, `ProducerTable`), a recovery (`RecoveryAttempt`) and a lookup (`ShardRouter`, `LookupCoalescer`, `ShardClient`) cross no module boundary in the wrong direction.

| Finding | Change |
|---|---|
| `RangeLeaderStateMachine` also tracked its shard reads, its load and its age limit. | `ShardReadTracker`, `RangeActivity` and `SegmentAgeLimit`. It is still the longest file, but the rest is one state machine. |
| `RecoveryAttempt` also made the second copy, and `TopicConfigs` merged lists of entries. | `SecondCopy` and `ConfigEntries` |
| `io.seglog.runtime` had 28 types with four jobs. | `loop`, `disk`, `network` and `limits`. `Address`, `Environment` and `Host` stay for client programs. |
| Three places mapped a name hash to a shard id, and two chose between a task and a timer. | `ShardMap.getShardId` and `EventLoop.executeAfter` |
| The producer's pacer counted refusals and timeouts as round trips. | It counts acknowledgements. The effect on speed was not measured. |
| Each lookup built an `Operation` to hash its name. Only a test called `deleteTopicByName`. | Removed |
| `Handicap`, `RecoveryBackstop`, stray, obstacle, blockage | `LoadPenalty`, `FallbackRecoveryScanner`, outlier, blocker, blocked recovery |

`RpcChannel`, `NettyConnection`, `ActiveSegment` and `ProducerTable` have over 400 lines and one job each, and were left whole. Of the 200 longest matches of a search for
duplicated code, nine were identical text, each of at most 11 lines of test setup, parameters or method headers. No setting is unused.

## Outside assumptions

| Assumption | Checked against | Result |
|---|---|---|
| The fields around the topics of a Metadata response, in versions 0 to 13; the versions of `PreferredReadReplica`, `NodeEndpoints` and `TotalBytes` | The message schemas in kafka-clients 4.4.0 | They agree. |
| A linger of -1 disables it, and `closeForcibly` closes an accepted channel that is not registered. | Netty's native socket code and `ServerBootstrap` | They agree. |
| The time since data was last received starts when a connection enters the accept queue. | Linux, `tcp_create_openreq_child` | It agrees. |
| The constants of `open`, `fallocate`, `posix_fadvise` and the TCP state | The system headers | They agree. |
| A punched hole reads as zeros, and needs `FALLOC_FL_KEEP_SIZE`. | fallocate(2) | It agrees. Holes are whole blocks, and are punched only once the deletes are durable. |
| A rename or a new file needs a sync of its directory, and a move between directories of both. | Each caller of `renameFile`, by reading | Each syncs. |
| The regions of a direct read stay aligned when `BadSectorMaskingFile` bisects them. | The code, by reading | They are split at block boundaries. |
