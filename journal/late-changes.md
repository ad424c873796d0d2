# Late changes

## Problem

With default settings and a network outage of 33 s, a native alter to `retention.ms=1000` timed out. The application repeated it, restored `retention.ms=-1` and appended.
TCP then retransmitted the first request, and retention deleted 1,400 of 1,600 acknowledged records. Release 0.3 pinged the sender for trims, settings and broker commands,
each in its own handler, and not for creates, alters, deletes or group changes.

Reading the 0.3 client showed that its ping proves less than assumed. A call with a timeout below the silence limit (600 ms or more) returns and leaves its connection open.
A broker that paused after the ping also went on unchecked.

## Native changes

| Option | Result |
|---|---|
| Ping for every change, as 0.3 did for trims | Rejected on paper, for the two gaps above. |
| A wall-clock deadline in the request | Rejected: it needs synchronized clocks, and earlier clients send none. |
| Refuse each first attempt, so that only a waiting caller repeats it | Rejected: the retry goes to another broker, after a backoff, for every change. |
| An expected topic version | Rejected: of 1,000 pipelined alters of a topic, one would succeed per round. A change without a successor would still run at any time. |
| Read the leader's clock, ask the client for the call's remaining time, and let the leader check both | Chosen. |

`SenderCheck` owns the confirmation. `RpcNode` applies it to every client request whose type is not listed as exempt, so a new method is covered by default.
`ConfirmingService` applies it to every metadata write, and `LateChangeGuard` compares. It orders changes by their clock readings, not by their arrival, so pipelined changes do not conflict.
`SenderConfirmation`, the trim's own wrapper and the client's disconnect after a timed-out broker command are deleted.

Each part was disabled in turn. Failures of the 14 cases of `LateNativeChangeTest`:

| Disabled | Failures |
|---|---|
| The confirmation of metadata writes | 8 |
| The confirmation on arrival | 4 |
| The earlier client's own ping as evidence that its request waited | 4 |
| The deadline at the leader | 1 |
| The order at the leader | 1 |
| Reading on beyond 4,096 unanswered requests, behind which the client's answer waits | 2 |

The original reproduction passes with the real 0.3 client: once with the outage, and twice with a paused broker and a timeout of 500 ms.

### Cost

Three brokers and a 0.3 client on four cores of a loaded host. Each run makes three bursts of 20,000 creations, and then 500 creations one by one. No creation failed.

| Build | First burst, ms | Second | Third | One by one, ms each |
|---|---|---|---|---|
| 0.3 | 3,146, 3,046, 2,746 | 1,051, 1,390, 1,069 | 893, 1,032, 819 | 2.7, 3.0, 2.4 |
| One clock reading per change | 3,729, 3,875, 3,461 | 1,505, 1,352, 1,319 | 1,096, 1,107, 1,097 | 3.5, 3.5, 3.2 |
| 0.3, second series | 2,689, 3,183, 3,731, 3,319 | 1,212, 1,585, 1,313, 1,216 | 767, 1,116, 1,013, 883 | 2.2, 3.8, 3.8, 2.9 |
| Shared readings, and no hashing of proposed native changes | 2,881, 6,115, 4,054, 3,692 | 1,127, 1,884, 1,193, 1,349 | 721, 1,240, 1,046, 1,050 | 2.7, 5.0, 3.6, 3.2 |

The last row's two changes were not timed separately. A single change takes two more round trips: to the shard's leader and to the client.

The extra messages change every simulated trace, and `LocalityTest` then failed for one seed. With nine brokers and a shared topic, 4 of 120 seeds exceed its limits for the leader load or the rolls
with the confirmation, and 8 of 120 without it. The test thus depends on its seeds, and the balancer's late rolls in those runs are not traced.

### What remains

- A change that the shard has admitted can commit after its timeout. It precedes every later change.
- A change of settings, a broker command or a group change has no deadline after its confirmation. A version or a ticket keeps it from undoing a later one.
- A client before 0.4 reports no timeout. The last section has what follows from that.

## Kafka changes

A Kafka client answers no ping, so only its kernel can show that the path was down.

| Option | Result |
|---|---|
| Keepalive with a short limit | It sends no probe while a response is unacknowledged. The native reproduction failed 3 of 3 times. |
| Also `TCP_USER_TIMEOUT` of 6 s | It passed 3 of 3. Rejected: it closes a consumer that does not read for 6 s, and any outage of 6 s would discard the buffer of an `acks=0` producer. |
| The same, only until a connection's first Produce or Fetch | Rejected on paper: one librdkafka handle can both produce and delete topics. |
| Sample `TCP_INFO`, and close only if a change follows an outage | Chosen. |

`NetworkOutageTest` runs Java, librdkafka and KafkaJS in a network namespace, beside an idle connection and one with a closed window. It fails without the check.
An idle connection costs one probe every 2 s, and every connection one system call every 3 to 5 s.

What remains needs a delay that the broker's TCP does not see, or sees too briefly: an outage below 5 s, a proxy that holds the bytes, a path that drops data but passes probes,
a broker's pause of at most 1.5 s, or a system other than Linux. For those cases `LateChangeCheck`, `SendTimeBound` and the Kafka rules of `LateChangeGuard` still stop some copies, so none of them became redundant.

## Offsets of a deleted topic

`GroupConsumer.commit` could not tell a deleted topic's offset from its successor's, so ranges now carry the topic id. The difficulty is `TopicRange.equals`:

| Equality | Problem |
|---|---|
| With the id | `record.range().equals(new TopicRange(topic, 0))` becomes false, which breaks programs without any recreation. |
| Without the id | A `HashMap` keeps its first key. A late worker's offset would be stored under the new topic's id, and records would be skipped as before. |
| With the id if both ranges have one (chosen first, replaced below) | It is not transitive across two topics of one name and a range without an id. |

## A seek with leader epoch 0

A Java consumer's seek with epoch 0 restarted at the first record whenever the topic's first epoch was higher. A range's first segment has epoch 1 or more, so epoch 0 is no position in a deleted topic, and now has no end.
A positive epoch that was copied from another cluster can still lie below the floor that names share by hash. The last section has its fix.

## Independent check

A model that wrote none of the above read the diff, and ran the simulator and real brokers.

| Find | Evidence | Fix |
|---|---|---|
| A timed-out change of a client before 0.4 undid a later one after an election. Its call counted as waiting for 250 ms after the arrival, but the last attempt of any call can have only 50 ms left. | `keepsOrderOfChangesThatWaitForElection`, without the comparison below | The leader refuses a request that arrived before its election. |
| The same assumption let such a change follow a later one after a pause. | `keepsChangeThatFollowsShortLastAttempt` | The 250 ms are now a lease that the leader checks on its own clock. After it, only the arrival counts. |
| Eight clients that altered one topic starved a ninth, at a one-way delay of 150 ms, or 50 ms for a client before 0.4. | `appliesChangeOfTopicThatOthersAlterContinuously` | No order is checked during the lease. |
| A positive foreign epoch in a new name restarted the consumer. | `reportsNoDeletedEpochsForNewName` | `DeletedNames` |
| `TopicRange.equals` was not transitive. | `keepsRangesOfDeletedTopicAndSuccessorApart` | `recreationCount` |

Open: within its lease, the change of a client before 0.4 can still follow a later one. Without the lease, every concurrent change would refuse it.

These held:

- A Kafka deletion over TLS did not run after an outage of 9 s towards the broker, or in both directions. It ran after 20 s of idleness, and after an outage of 1.5 s.
  One that was sent 5 s after an outage of 9 s closed its connection, as designed.
- By reading, `shard recover` confirms its caller on arrival and after its survey, and the survivor confirms the broker.

Relays between brokers, and backpressure from appends, were not run.

### Deleted names

| Option | Result |
|---|---|
| Start epochs above any that Kafka reaches | Rejected on paper: two Seglog clusters would still collide, and existing topics have low epochs. |
| A Bloom filter, or exact names that fall back to the floor | Rejected on paper: churn saturates both, and the wrong answer returns. |
| The latest deleted names that had records, read once at a creation | Chosen. A new name is always right. A name that is recreated after its eviction counts as new, so an old position skips records, as one without an epoch does. |

### Equality of ranges

| Option | Result |
|---|---|
| The equality of 0.3, with the id as hidden evidence | Rejected: a map keeps its first key, so a late offset can get the new id. |
| The equality of 0.3, refusing every offset that the deleted topic had | Rejected: a plain loop of poll and commit would fail until it has passed the deleted topic's end. |
| A count of the recreations that the consumer has seen, in the record's own equality | Chosen. Nothing changes without a recreation. After one, `record.range()` differs from a constructed range, which is accepted only for an offset that the deleted topic did not return. |

### Bursts of alters

Three brokers on four cores of a loaded host, and three clients that alter one topic at once. Each cell lists the failed calls of a burst of 20,000. No burst of 2,000 had a failure.

| Brokers | Client of 0.3 | Current client |
|---|---|---|
| 0.3, 1 GiB, 16 shards | 0, 0 (2 s) | |
| 1 GiB, 16 shards, short lease only | 3,781, 2,914 | 665, 1,164, 3,342 |
| The same, with the long lease | 6,250 | 363 |
| 2 GiB, 2 shards, with the long lease | 0 (4.4 s) | 0, 0 (3 s) |

The first guess was that refusals alone sustain the backlog. The last row points to the request history instead: a refused request that falls below its horizon is never admitted,
and the history is smaller than in 0.3. That cause is inferred, not traced.

The long lease lasts until 600 ms before the call's timeout, for a write of a current client that was refused once. Commit 64fb7a1d removed it, because the tests passed without it.
That was one lucky seed: with seeds 2, 3 and 4, a broker at 150 ms from the shard's leader starved, so it is back. Its cost: if a client closes or crashes during such a repeat,
its change can follow a later one for up to 3 s.
