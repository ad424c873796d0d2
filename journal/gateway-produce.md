# Produce behind a gateway

## Problem

KafkaJS omits from a retry the brokers that have answered the same `send`. Release 0.3 therefore gave it no retriable error, and recognized it by its client id and two fields of its
batches. The rules for that failed sends in outages, recreated deleted topics, stored records twice at stops, and hit other libraries. They still lost records at a kill. With one
gateway per client, a retry omits nothing.

## Decision

All knowledge of the client comes from `ClientProfile`. These are deleted: the final errors, the held response, the wait for a recreated topic, the creation by Produce, the close in
a pause between sends, and the storing of requests that cross a close. `SequenceReuseGuard` stays, for every gateway client with Produce 7.

The study assumed that Produce needed nothing new. That was wrong, because forwarding had only been built for the time after a move:

| Defect of forwarding as a steady state | Change |
|---|---|
| Each batch first tried this broker, which reads the shard. In an outage, no batch would have reached its intact segment. | Routes are kept, and in an outage come from the shard's replicas. |
| Forwarded batches went in rounds. | They are pipelined until one is refused. |
| A batch without a producer id was either repeated blindly or failed. | Every forwarded batch gets one, so a leader's crash duplicates nothing. |
| A sequence gap or a new epoch needed a direct connection. | The leader gets the batch's order and its duplicate check. |
| A queued batch could follow its client's retry. | It is dropped when its connection closes. |

### Retries of records without a key

KafkaJS partitions them anew for each attempt, so no leader recognizes a retry. The final errors of 0.3 had hidden that.

| Option | Result |
|---|---|
| Only a retriable error | Rejected on reading: an idempotent producer stores the healthy part of a `send` once per retry. |
| A final error if a part may be stored | Rejected: it also fails kafka-python and aiokafka, which no request tells from KafkaJS. |
| The gateway remembers a hash of the request's records, and refuses them in other partitions | No other library sends such a request. It still duplicated 15 records in a shard outage: the returning broker became the client's gateway between the error and the retry. |
| It also tells the client's next gateway (chosen) | No duplicate in two runs. The `send` fails, as in 0.3. |

The first outage run also stored 280 records of a retrying kafka-python twice. Each failed attempt still waited in the leader's queue when the shard returned. An attempt in a known
outage now does not wait there, after which two runs had 0 and 1.

## Results

Three brokers (five for decommissions and outages) and all clients ran on four cores of a busy host. There were 12 KafkaJS 2.2.4 producers: default or idempotent, with one or three
concurrent sends, of 13 records with keys, 13 without, or one. A thirteenth used `acks=0`. Two were kafka-python 2.0.2, with 0 and 1,000 retries, and one was idempotent librdkafka 2.0.2.
A run acknowledged 100,000 to 300,000 records. Each number is one run.

| Fault | Acknowledged and lost: 0.3 | Now | Idempotent and stored twice: 0.3 | Now |
|---|---|---|---|---|
| Three kills | 182 | 0, 0, 0 | 29 | 13, 13, 13 |
| Three graceful restarts | 6 | 0, 0 | 21 | 0, 0 |
| Two decommissions | 11, 10, 0, 14 | 0, 0, 0 | 0, 1, 0, 0 | 0, 0, 0 |
| Two of a shard's three voters killed for about 35 s | 0 | 0, 0 | 0 | 0, 0 |

The remaining duplicates are one `send` without keys per run, in flight at its gateway's kill. librdkafka lost and repeated nothing anywhere. No idempotent kafka-python was available.

**Worse than 0.3, in the outage,** where some ranges had also lost their leader and a follower. Release 0.3 named no leader for those, so clients blocked. A gateway takes their requests:

| Client | 0.3 | Now |
|---|---|---|
| Default KafkaJS: records stored twice | 0 | 98, 96 |
| KafkaJS with `acks=0`: records dropped, in an outage longer than the 30 s of retries | 5 of 13,013 | 757 and 246 of about 31,000 |
| kafka-python without retries: failed sends | 62 | 1,134, 928 |

## What no broker can prevent

| Case | Why |
|---|---|
| An idempotent KafkaJS `send` equals one whose retries were exhausted, and is acknowledged without being stored | The client rewinds its sequence and assigns new timestamps to every attempt. The new `send` and one more retry are thus the same bytes after the same history. Storing it duplicates every retry after a lost response, and refusing it fails them all. |
| The retry of a record without a key is stored twice after a lost response | The retry goes to another partition, where its sequence is the next one. It equals a new `send` of equal records after a response that arrived. Only the gateway that gave an error knows better, and a killed one gave none. A search of all partitions for each request would refuse valid repeated records. |
| A retry is stored twice after a concurrent `send` took its sequence | It then has a new sequence, and equals a new `send` of the same records. The leader's memory of displaced batches refuses both for 10 minutes. Replicating that memory would cover a second leader change, but no bound covers an unbounded retry. |
| An `acks=0` request crosses the reset of a stopping broker | The client reads nothing, and counts a write as sent once its kernel has it. No message can stop it before a write fails, and a broker that waits for that never stops. |
| An `acks=0` batch needs a segment from a shard that stays down | The producer neither retries nor waits, so the broker must hold or drop an unbounded stream. Pausing the connection instead delayed its healthy topics by up to 26 s (reverted in `b0c67aad`), against G4. |
| An `acks=0` batch is dropped if its range is full of producers, and the leader then stops responding | Without a producer id, a retry could store it twice. Any other overload now keeps the id: `OverloadedForwardingTest`. |
| `acks=0` batches are reordered when the producer changes brokers | They have no sequence, and the earlier one may still be in the network when the later one arrives. The leader cannot know that it exists. |

## Replaced tests

Each asserted a deleted rule. Its replacement asserts the exact error, and where it read the stored records, it still does.

| Test | Now |
|---|---|
| `KafkaJsProducerTest`: the two waits for a deleted topic, the creation by Produce, the three final errors, and no retriable error in an outage | A retriable error, at once for a deleted topic, after which the retry is stored once. Two tests that were expected to fail pass. |
| `KafkaDisconnectTest`: the three that stored or answered requests after the start of a close, and the loop of `storesNoUnansweredBatchAtDecommission` | They are refused and not stored, and their retries are stored once. `storesIdempotentBatchThatKafkaJsOmitsFromRetry` is deleted, because no retry omits a batch. |
| `RetriedBatchMemoryTest.servesOtherTopicsWhileKafkaJsBatchesAwaitRecreation`, `StaleRouteHintTest.acknowledgesNoKafkaJsBatchForDeletedIdOfRouteHint` | The same runs with the retriable errors. |
| `KafkaForwardingTest`: the resend after a gap, and the end of an idle connection | They use Produce 8 and librdkafka. `GatewayProduceTest` has Produce 7 and the gateway's open connection. |
| `KafkaProtocolTest`, `KafkaFailoverTest` | Their wire client sends a software name. Every Produce version is checked both directly and through a gateway. |
