# Start positions in the topics' shards

## Problem

A Kafka member that loses a range without a commit applies `auto.offset.reset` again, and with `latest` it skips records. Release 0.3 answered "where does such a range start?" in `EmptyRanges`,
`LatestStarts`, `RestartMarks`, `RestartMarkCache`, the group copies and `groups.hints`: a second replication system beside Raft, with versions, tombstones and a file. Four known issues came from it:
skips in a shard outage, skips after KafkaJS joined again, native `LATEST` groups that read ranges from their start, and a returning coordinator that replayed a recreated topic.
All of it hung on `TrackedTopic`, which had 773 lines, 25 mutable fields and no unit test.

## What is stored

| Option | Assessment |
|---|---|
| Store each range's end at the subscription | Not built. No Kafka request has the reset policy, so an `earliest` member would skip the whole history. |
| Match ListOffsets to members by host and client id | Not built. It guesses, and librdkafka's default id is the same for all. |
| Store the offset of a commit that an outage has refused | Not built. An application that commits before it processes would lose those records. |
| Store the first ListOffsets result on any member's connection | Not built. sarama lists the end first, also with `OffsetOldest`. Only KafkaJS lists nothing but its position (`resolveOffsets` in 2.2.4). |
| A per-group setting, `group configure --start latest` | Not built. It needs a place that belongs to no topic, and adds a kind of position that tools cannot see. |
| **Store a start only where it is known** | Chosen: empty ranges, KafkaJS's listed ends, a native `LATEST` member's first ends, and a deletion under Kafka readers. `group reset --only-uncommitted` covers any client with ordinary commits. |

The shard finds the empty ranges in the command that records the first reader. That replaces one read per idle range, and a member's first OffsetFetch waits for it. The deletion writes the marker,
so a member's leave and the deletion are ordered by one log. This removed the departure counts, the inherited topic ids and the tombstones.

The marker stays apart from the successor's entry. My first plan moved it into that entry, which expires with `group.offset.retention`: a test with a retention of 2 minutes would have lost it.

## When a start is returned, and when it ends

- **From the second assignment on** was not enough. Members often see two generations before their first fetch, and `none` would then never fail. The range must also have been fetched in between.
- **A minute after the group is empty** was the first rule for the end. It makes a restarted `latest` group read old records, unlike Kafka, and a killed member's successor joins before the group is empty.
  Starts now end with the last *reader*. KafkaJS leaves and restarts by itself after a broker's failure, which looks like a deliberate restart, so they outlast the readers for 45 s after a fault only.
- **Age** counts from the range's first new record, because an idle range needs its start for days. The coordinator asks the leader once a minute, and only for ranges that the shard reports as possibly written.

## Rebalances in a shard outage

For Java, librdkafka and kafka-python no start is known in a range with earlier records. The coordinator therefore causes no rebalance while such a range exists, and refuses commits retryably.

Five brokers, two killed for about 50 s. Each member has `latest`, and reads an affected and a healthy topic that have one earlier record. Each topic gets 100 records in the outage. One run per release:

| Member | Skipped on 0.3 | Skipped on 0.4 | Healthy records read in the outage, 0.4 |
|---|---|---|---|
| Java 4.4 and kafka-python 2.0.2 with automatic commits; librdkafka 2.0.2 | 0 | 0 | 100 |
| Java classic, `commitAsync` of the polled offsets | 95 | 0 | 100 |
| Java KIP-848, the same | 91 | 0 | 100 |
| Java classic, `commitSync` of the polled offsets | 95, and an exception | 0 | **1** |
| Java KIP-848, the same | 91, and an exception | 0 | **1** |
| kafka-python without commits | 100 | 0 | 100 |
| KafkaJS 2.2.4 | 100 | 0 | 100 |

The cost is in bold: `commitSync` retries until the shard returns or its own timeout ends. A final error would end the wait, but it also makes the member drop its positions.

If a member joins or leaves a classic group during the outage, the group must rebalance. [The independent check](#what-remains-in-an-outage) has the result.

Wrong guesses:

- I first refused retryably whenever the group was stable. A heartbeat can tell a member to join while the state machine is still stable, and Java retries its commit before it joins. The refusal is now final after such a heartbeat.
- Every refused OffsetFetch still forced the rebalance, as in 0.3, so a lag monitor could cause the skip. Only a fetch that an assignment is waiting for does so now.
- I first counted a position as unknown from the assignment on. A member that has fetched no offset has none, and three tests that kill a shard right after the assignment showed that.

## Cost of a first subscription

A Java classic member subscribes to empty topics of one range. The time runs until it has every position, and includes the initial rebalance delay of 1 s. Three brokers and the client shared four cores on a host with
a load average of 50 to 60. The releases alternated, on two fresh clusters each. The counts include the member's leave.

| Topics | Release | Time, median and range | Shard commands | Shard reads, lowest | Broker CPU, median |
|---|---|---|---|---|---|
| 10 | 0.3 | 1.73 s (1.51 to 2.37), 8 runs | 30 | 100 | 1.0 s |
| 10 | 0.4 | 1.82 s (1.56 to 2.17), 8 runs | 46 | 72 | 1.1 s |
| 10,000 | 0.3 | 5.05 s (4.60 to 6.20), 6 runs | 30,000 | 120,000 | 9.7 s |
| 10,000 | 0.4 | 4.86 s (3.72 to 7.15), 6 runs | 40,000 | 90,000 | 9.7 s |

Each topic costs one more command and three fewer reads. The difference in time is within the noise.

## Leads that this closed

| Lead | Result |
|---|---|
| A refused commit for a deleted topic makes a KIP-848 member resolve `latest` again | Not so for Java 4.4: it threw `CommitFailedException`, and kept its other partition. After a lost heartbeat response, the member gets its stored starts, and otherwise behaves as on Kafka. |
| A range kept position 0 after the group's last member had left | The leave now deletes the starts, whatever the range's state. |
| A trim between OffsetFetch and the first fetch triggers `auto.offset.reset` | It remains, as for any committed offset. The shard returns no start below the start offset at the time of the read. |

## Replaced tests

| Test | Change |
|---|---|
| `StaleGroupHintsTest` | Renamed to `ReturningCoordinatorTest`. Here and in `GroupTopicChangeTest`, the last member's join waits for a silent member that the next coordinator now restores. The expected offsets are unchanged. |
| `UncommittedPositionTest.returnsNoOffsetToNewMembers` | Now `returnsNoOffsetToFirstOwnerThatFetchesIt`. A rebalance after the first fetch returns the start on purpose. |
| `keepsPositionOfMemberThatJoinsStableGroupAgain`, `returnsNoOffsetAfterAllMembersHaveLeft`, and the members of `ShardOutageClientsTest` | They fetch their offsets after the first assignment, as real members do. |
| `keepsPositionInRangeWithEarlierRecordIfMemberJoinsAgain`, which was expected to fail | `ListedStartTest.resumesAtListedEnd`, whose member lists its end as KafkaJS does |
| `keepsPositionInRangeWithEarlierRecordAfterCoordinatorCrash`, which was expected to fail | A member no longer joins again after a crash (`StoredMembersTest`). One that does gets no offset, as on Kafka: `returnsNoOffsetInRangeWithEarlierRecordToMemberThatJoinsAgain`. |
| `ExternalCommitTest.refusesCommitOfFencedJavaMemberToRecreatedTopic` | The restored member leaves first. |
| `LatestStartTest.startsAtEndIfCoordinatorOmitsRangeCount` | Deleted with the client's code for coordinators of 0.1 |

## Independent check

A model that wrote none of the above read the code, and tested it in the simulator and on real processes.

| Find | Fix | Test |
|---|---|---|
| "An assignment awaits its offsets" was one flag per topic. Any client's fetch cleared it, and a new coordinator started without it. A new owner then got no rebalance, and read none of its topics for the whole outage. | The flag is per member, and a fetch belongs to the member whose heartbeats use its connection. | `rebalancesForNewOwnerAfterFetchOfAnotherClient` |
| An `earliest` member got the end that a `latest` KafkaJS member had listed, as in a rolling deployment, and skipped the history. Lag monitors saw it as a commit. | OffsetFetch omits such a start. The member's ListOffsets for the end returns it. | `givesListedEndOnlyToOwnerThatListsEnd`, `givesListedEndToNoLagMonitor` |
| A rebalance in an outage took the topic from cooperative members, which on Kafka keep their positions. | They keep the ranges that they own, and get no others of that topic. | `leavesOnlyOwnedRangesWithCooperativeMemberInRebalance` |
| A cooperative member's commit during a revocation got the retryable refusal, which delays its next join. | That refusal is final. | `refusesCommitOfRevokingCooperativeMemberFinally` |
| A coordinator that took over in an outage had no session, and so counted every range as uncommitted. It left a fully committed topic with its owners, on which `GroupFailoverTest` timed out when a Java member sent no commit. | It uses the stored `has_unknown_position`. A second stored flag cost a write at the first commit, and would only avoid reading records again. | `withholdsTopicWhoseRangesAreAllCommitted` |
| Kafka refuses a removed Java member's commit under a deleted topic's id, and Seglog had no OffsetCommit 10. | See below. | `CommitByTopicIdTest`, `removedJavaMemberCannotCommitWithIdOfDeletedTopic` on both systems |

Wrong guess: I first replaced only a partition's first ListOffsets result. The simulator passed, and the real KafkaJS skipped 100 of 100 records, because each of its fetchers lists the partition.

That fix left one loss. For 45 s after a fault, OffsetFetch returned a listed end to every member, because KafkaJS may then list on another broker than the one that has seen its OffsetFetch.
An `earliest` member that joined in that time skipped the history.

| Who gets a listed end from OffsetFetch after a fault | Assessment |
|---|---|
| Nobody | Not built. A `latest` member would skip whenever two brokers name different gateways. |
| A client with the same host and client id | Not built. A new deployment with another policy has both. |
| The member that listed it, stored with each start | Not built. It needs a member id per range in the shard, although KafkaJS has one policy per topic. |
| **A member that has listed an end of that topic as its start** | Chosen. The topic's name is in the member's stored state, so it survives the coordinator and ends with the member. |

The tests are `givesListedEndToNoEarliestMemberSoonAfterFault`, now for each fault, and `returnsListedEndAsOffsetOfItsMemberSoonAfterFault`.
The cost: a new `latest` member gets the stored end only if it is KafkaJS, and lists on the connection of its OffsetFetch. Otherwise it starts at the current end, as every new owner does on Kafka.

Read, and left as it is: a KafkaJS restart more than 45 s after a fault, and a recreation after its marker was evicted, both apply `latest` as Kafka does. A shard recovery can lose a start as it can a commit.

### OffsetCommit 10

| Source of an id's name | Assessment |
|---|---|
| A lookup per commit | A shard read per topic, and a wait for a dead shard |
| A cache of lookups | Empty after a coordinator change in an outage, so the member would never get the final refusal that lets its healthy topics proceed |
| **The group's tracked topics, by the name hash in the id, and else a lookup** | Chosen. It also names a deleted id, so that a member's refusal stays final. Java retries `UNKNOWN_TOPIC_ID`, and would succeed once it had the new id. |

### What remains in an outage

Five brokers, two killed for about 70 s. Each group has `latest`, and reads an affected and a healthy topic with one earlier record. A second member joins after 15 s, and each topic then gets 100 records. One run per column:

| Member | Skipped if the new member reads only the healthy topic | If it reads both | Healthy records read in the outage |
|---|---|---|---|
| Java 4.4, KIP-848 | 0 | 0 | 100 |
| librdkafka 2.0.2, cooperative | 0 | 0 | 100 |
| Java 4.4, cooperative | 0 | **100**, because the range moved | 100 |
| KafkaJS 2.2.4 | Not run | 0 | 100 |
| librdkafka 2.0.2, eager | **100** | **100** | 100 |
| kafka-python 2.3 and aiokafka, without commits | Not run; 0 without a new member | **100** | 100 |

An eager member of any library but KafkaJS, and any new owner of a range, still skip the rest of the outage in a range with neither a commit nor a start. This is a limit of a system with G4 and G6, and no fix:

1. G4 needs the rebalance, because the healthy topics of a member that has joined or failed must get their owners. An eager member drops all its positions in it.
2. It gets a position only from OffsetFetch. Without the shard, no coordinator can know that no other has committed, so "no offset" could be a wrong answer. G4 demands a retryable refusal.
3. After the outage, only the start offset is right for `earliest`, and it would give a `latest` member the whole history. No request of these libraries has the policy, and their ListOffsets and Fetch name no group.

Kafka has the same limit where its offsets are unavailable. With the coordinator's broker paused, a Java member that took over a partition skipped all 10 records of the outage (`latestSuccessorSkipsRecordsWhileOffsetsAreUnavailable`).
There, staying members keep their positions, because the whole group cannot rebalance, which G4 forbids. `keepsPositionInUncommittedRangeWithEarlierRecordAcrossRebalanceDuringOutage` stays expected to fail.

The blocked `commitSync` cannot be avoided either. Java 4.4 has four reactions to a commit's result: success would be a silent accept, a retriable error blocks, a membership error makes it join again and skip, and any other error is thrown as fatal.
The block replaces a loss of 0.3, and only members that commit explicit offsets meet it, because `commitSync()` without arguments leaves no range uncommitted.

### Batch consume in librdkafka

confluent-kafka with librdkafka 2.0.2, `earliest` and automatic commits, without any fault. Each group read about 19,000 records of 12 partitions in 100 s, while one of its one to four members joined or left every 5 s.

| Call | Assignor | Missed per group, Kafka 4.4 with one broker | Seglog with three |
|---|---|---|---|
| `consume(100, 0.5)` | cooperative-sticky | 998, 1,184, 1,194, 1,559 | 939, 1,062, 1,141, 1,142 |
| `consume(100, 0.5)` | range | 382 | 560 |
| `poll(0.5)` | cooperative-sticky | 0, 0 | 0, 0 |

The loss depends on the call and not on the broker. Later releases of librdkafka were not tried.

### Changed tests

The replacements above assert the same offsets as before, or the result that Kafka gives. `givesUpUnknownPositionOnlyForFetchOfNewOwner` sent the new owner's fetch on a connection of its own, which no member does.
It now sends both, and also checks that the other connection's fetch causes no rebalance.
