# Consumer groups

## Problem

Kafka stores a group's members and offsets in one partition of one log. The equivalent here, one shard per group, would let that shard
stop every topic that the group reads, against G4. Three protocols must share the groups: classic, KIP-848 and native.

## Who implements the protocols

| Option | Assessment |
|---|---|
| Our own state machines | Not built. Static membership, two assignors, patterns and migration between protocols would be written a second time. |
| Kafka's `GroupCoordinatorService` | Not built. It owns threads and needs a log. |
| One `GroupCoordinatorShard` per broker | Not built. It cannot unload one group with members, and an exception makes every group suspect. |
| One `GroupCoordinatorShard` per group | Chosen. Discarding a group means cancelling its timers, and its topic image holds only its own topics. |

Native members are KIP-848 members, so they needed no third state machine, and a group of all three kinds passed its test at once.
Native members choose their own ids from the injected generator. Classic ids come from `UUID.randomUUID` in the library, so a
simulation with several classic members is not reproducible.

A broker that had served no group and no Kafka request had loaded no Kafka class. With 98 groups it had loaded 766. Its metaspace grew from
18.3 to 27.8 MB and its live heap from 7.0 to 10.8 MB; both figures include its first topics and offsets. The sizes behind
`group.memory.bytes` are estimates that were not measured individually.

## Fencing

The coordinator is soft state, and gossip may briefly name two. Each advances an epoch in the topic's shard before it assigns the topic.
Reopening a fenced session would be wrong, because the members that relied on it may have been replaced, so the whole group is discarded.
Native commits also carry a sequence, since retries through different brokers can overtake each other.

**A wrong guess.** We assumed that the library's epoch check covers members that join again. The second run of the real-cluster test with
Kafka consumers stored offset 103 after 104 had been acknowledged. After the coordinator was killed, the Java KIP-848 consumer had joined
again in its background thread, under the same id, while another member received its partition. The library accepts any commit that has
the member's current epoch, so the old owner could still commit. A simulated test reproduces that acceptance. The random simulation
(60 seeds) could not find it, because native members take a new id for each join.

The coordinator now refuses ranges that a member has not been assigned since its last join. Requiring current ownership was rejected: it would break
applications that repeat the offsets of revoked partitions after an ordinary rebalance. The real-cluster test then passed 6 of 6 runs.

**Two owners after a conversion.** In one audit run, a classic Kafka member's commit moved two ranges backwards. The run had no client logs, so
the cause is inferred. A classic assignment is held until its topics have loaded. If a native member joins meanwhile, the library converts the group,
drops the classic member's ranges of topics that it does not know yet, and later assigns them to the new member. The held assignment was released
anyway. `KafkaMembershipTest` reproduces this, and such a sync now gets `REBALANCE_IN_PROGRESS`.

Reading showed a second way to the same symptom (fixed later: [group-handover.md](group-handover.md)). A fetch of offsets went directly to the shard, so it could overtake a commit that was
admitted just before its member was removed. The next owner then repeats those records.

## One shard down

Answering each topic independently is not enough for Kafka consumers. Each measure was removed alone, with the Java consumer's default
automatic commits:

| Measure | Reason | Without it |
|---|---|---|
| Withhold the shard's topics from assignments | A consumer fetches the offsets of all new partitions in one request, and retries all of it. | The classic group had not committed the healthy topic after 60 s. |
| Refuse commits of a withheld topic with `REBALANCE_IN_PROGRESS` | A consumer retries a retryable commit before it rejoins. | The classic group had not rebalanced after 60 s. |

The second mutation first passed. The test let the coordinator be one of the killed brokers or not, by chance, and a member that loses its
coordinator skips that commit. The test now runs both cases for each protocol.

**librdkafka, first attempts** (solved later: [kafka-shard-outages.md](kafka-shard-outages.md)). Metadata says `LEADER_NOT_AVAILABLE`, but in classic groups librdkafka reports "Unknown topic or partition" to the
application, and `kcat` 1.7.1 exits on that. With confluent-kafka 2.14.1, running members kept consuming and committing the healthy
topic. A classic member that started during the outage did not join until the shard returned: its debug log shows a metadata
request about every 30 ms, in the state `wait-metadata`. KIP-848 members joined during the outage. In one of three runs, their group had read only
two of the four recovered ranges after 45 s, for an unknown reason.

The join loop comes from `rd_kafka_metadata_cache_topic_update`, which caches only success, `UNKNOWN_TOPIC_OR_PART` and
`TOPIC_AUTHORIZATION_FAILED`. A member joins once every named topic is cached, so no retryable error can work. A patched broker tried two
responses without a topic error; it cannot know the partition count while the shard is down. Two of five brokers were down for about 30 s,
and the affected topic had four ranges. Each cell is one run each of librdkafka 2.0.2 and 2.14.1, which agreed.

| Metadata for the affected topic | New classic member reads the healthy topic | New producer, 40 keys | Running idempotent producer, 1,100 records |
|---|---|---|---|
| `LEADER_NOT_AVAILABLE` (kept) | After the outage | Correct partitions | All delivered |
| No error, one leaderless partition | After 3 to 5 s | **All in partition 0** | Not run |
| No error, no partitions | After 3 to 5 s | Correct partitions | **32 failed** with `_UNKNOWN_PARTITION` |

Both alternatives replace a delay with a wrong result. A Metadata request does not say whether it comes from a consumer. Sending the empty
topic only on connections that have used a group API was not tried: a lag monitor on such a connection would be told, without an error,
that the topic has no partitions. The source also shows a remedy in the client: a pattern subscription needs only a recent listing. With one,
both versions read the healthy topic after 4 to 5 s and reported no error. They read the recovered topic within the 60 s run with a 10 s
metadata refresh interval, but not with the default.

## Changes from outside a group

Two defects followed from the coordinator being soft state.

**A group looked empty after a move,** so a reset was accepted while members were still running.

| Option | Assessment |
|---|---|
| Refuse for a session timeout after any membership change | Not built. It needs no stored state, but stops every consumer with manual assignment for 45 s after each broker failure or start. |
| Store the members | Not built. A group has no shard of its own (G4), and each join would write to all its topics. |
| Store one bit per group and topic | Chosen. It is written when a group gets its first member or loses its last. A new coordinator that finds it set waits 45 s. |

The bit is written just after the join, not before the assignment. If the coordinator fails in between, the member is fenced and has committed
nothing, which equals a reset before its join. The cost: if members and coordinator stopped together, even a much later reset waits 45 s.

**A timed-out commit could overwrite a later one,** for example from the socket of a paused coordinator. Such a commit has no member epoch, so it
needs a lower bound of its send time. Wall clocks were rejected, because one wrong clock would block all other writers. A ticket is instead a
reading of the coordinator's monotonic clock: a native client asks for one, and a Kafka connection has its start time, since clients reconnect after a
timeout. Tickets of different coordinators are not comparable, so after a change of coordinator all tickets older than the new epoch are refused.

A retriable error would not do for Kafka: the next pipelined commit on the abandoned connection would look like the retry. The broker closes the
connection instead. By its source, librdkafka's admin client fails on a disconnect, and it would meet one at every first reset after a move. The first
commit of a connection is therefore checked only for the Java client. `ExternalCommitTest` covers both defects in the simulator.

## At least once in the native consumer

`close` does not commit the last poll. In a try-with-resources block, `close` also runs when processing throws, and committing there would skip
records. A `LATEST` start is resolved and committed like a position; otherwise the next owner would resolve a later one.

## Commit rate

`OffsetCommitBenchmark`, 600 groups of 12 ranges, six unpinned brokers, host load 23 to 30, one run in rounds of 5 s: 5,540, 17,694,
28,470, 32,582, 33,121 and 33,411 commits/s, so up to 401,000 offsets/s. Every stored offset was checked. The loop is closed, at about
18 ms per commit, so this is not the saturation rate. It is 16 times the load of 10,000 consumers that commit every 5 s, and was not profiled.
