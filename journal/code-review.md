# Reviews of the code for releases 0.2 and 0.4

All sections but the last are a fresh reading of the code added since 0.1, made by a model that wrote none of it. A finding says whether it was run or only read.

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

## Release 0.4: mechanisms without an owner

A model-run review of 0.3 found three mechanisms with several implementations each, and proposed one owner for each. One was merged. The rejected merges were judged by reading, and none was built.

### Pauses

Five tasks compared the times of their runs, each in its own way, and two of the classes had the same name. All now use `PauseDetector` in `runtime`.

| Observer | A pause is a gap above | Consequence |
|---|---|---|
| `MembershipService` | Two gossip ticks | `LocalHealth` raises its multiplier. |
| `OutageWitness` | 1 s | The replica cannot say that it saw its quorum end. |
| `PauseBacklog` | 1.5 s | Kafka requests that are read in the next 2 s count as sent before the pause. |
| `CoordinatorUptime` | 4 s | Members get a whole session timeout, and the group checks its claim. |
| `Ticker` | The read lease | The loop serves no read under a lease from its local replicas for one more lease period. |

The proposal was one monitor per event loop. Each observer has its own instance instead. `Ticker` and `OutageWitness` ask whether their own timer ran, because their timeouts count its runs,
and a loop that accepts connections can still have an overdue timer. A shared time of the last run would hide that from two safety checks. A shared monitor would also need a timer that never stops, while `Ticker` stops on an idle loop.
Sharing is right for the groups of a coordinator: each had a timer of 1 s, and now all have one. Its effect on CPU time was not measured.

### Late requests

The proposal was one origin type and one comparison. The checks have different evidence, so they stay apart, with one owner per kind of request:

| Request | Evidence | Collected by | Refused by |
|---|---|---|---|
| A native change | The caller answers a ping with its timeout. | `SenderCheck` | `SenderCheck`, and for a topic also `LateChangeGuard` |
| A Kafka topic change | The earliest send time on its connection, converted to the shard leader's clock | `SendTimeBound`, `PauseBacklog`, `LateChangeCheck` | `LateChangeGuard`, against the topic's changes |
| An offset change from outside a group | The earliest send time, on the coordinator's clock | Each request carries a `CommitSendTime`. | `CommitOrder`, against the group's writes |
| A member's request | The order of the member's connections | The connection's start, through `ConnectionSendTimes` on a gateway | `MemberConnections`, `MemberCommitOrder` |

What they share is one subtraction. A common type would let a time on one broker's clock reach a comparison on another's. [Late changes](late-changes.md) explains why the TCP check replaced none of them.
`ChangeFence` and `FencedCall` became `LateChangeGuard` and `LateChangeCheck`, because they fence nothing. `MembershipFence` and `GenerationFences` compare epochs, and keep their names.

### Relays

| Class | Purpose | Intermediate broker | When it is used |
|---|---|---|---|
| `RelayRoute` | Fewer connections and requests per shard | The same one for a whole rack | In normal operation of a large cluster |
| `BrokerRelay` | A cut link to any broker | Any live broker, tried in turn | After a failed call, a failed ping and a successful relayed ping |
| `ForwardedLeaderRoute` | A cut link to a shard's leader | A voter that has just named that leader | After a failed call, without a probe, and also if gossip has the leader as dead |

The first is aggregation, not routing around a fault. The last could be replaced by `BrokerRelay`, which would save about 140 lines. That was rejected for two reasons. `BrokerRelay` probes no broker that gossip has as dead,
which a leader behind a cut link can be. And its direct ping can take 2 s, which would precede the first forwarded seal. Removing either limit would make every failed call to a dead broker start probes, in the middle of an outage.

### Other changes

| Finding | Change |
|---|---|
| `ClassicMembership` had 636 lines and three jobs, and `HealthReport` also described single ranges. | `ClassicAssignmentMonitor`, `ClassicAssignmentSender` and `RangeProblems` |
| `RangeLeaderStateMachine` (850 lines), `KafkaConnection` (619), `RetryQueue` (594), `ProducerTable` (566) and `MembershipService` (563) are the longest files. | None. Each is one object's state, and the first four are on the append path, where a split needs a measurement. |
| `ArchitectureTest` ran in `system-tests`, which follows the simulations. | It runs in `cli`, which does not depend on them. |
| Of the 40 longest matches of a search for duplicated code, 33 matched only by shape, such as option declarations and constructors. | Merged: the copies in `AppendOptions`, the setup of the team tests, and the graceful stops and rolling restarts of simulated brokers. The getters of `RemoteRange` and `RangeView` read fields of unrelated classes, and stay. |
| A search of the bytecode found nine methods and constructors without a caller in the product. | Deleted. Every setting and protobuf message is referenced. |

## A later reading of the shared pause detector

With one detector for all groups, any group's call counted as a run of the timer. A loop iteration of over 4 s with such calls therefore passed for time in which heartbeats were served.
I found it by reading, and no run showed it. Only the timer now counts; `CoordinatorUptimeTest` fails without that.

## The cost of recoveries that a Metadata request hastens

In the simulator's `LoadedCluster`, one broker led 240 of 1,800 inactive ranges. A Kafka client asked another broker for all topics by name every 100 ms. The table has the recoveries, for one seed.

| Fault | Without the client | With it |
|---|---|---|
| The leader pauses for 0.4 s | 0 | 0 |
| For 0.9 s | 0 | 240 |
| For 1.5 s | 233 | 240 |
| For 3 s | 240 | 240 |
| The link between the leader and the asked broker is cut for 10 s | 0 | 0 |
| The asked broker receives nothing from any broker for 10 s | 246 | 246 |

The client added no recovery of a healthy leader's range. A paused leader loses its inactive ranges after a shorter pause, since a request does not say which of its topics the client waits for.
