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

## Independent check

A model that wrote none of the above read the code and ran real clients: the KafkaJS and kafka-python 2.0.2 producers above, idempotent kafka-python 2.3, aiokafka 0.10, librdkafka and
Java (LZ4, zstd, snappy), and sarama 1.22 with `acks=0`. Each number is one run, on four cores of a busy host.

| Find | Cause and change | Before | After | 0.3 |
|---|---|---|---|---|
| Batches without idempotence were reordered, also with `acks=all` and no retries | Each has its own assigned id, so a pipelined one was stored once the overload that had refused its predecessor ended. The leader now refuses the rest of the round (`RefusedRounds`). | Simulator: 1, 0 | 0, 1 | Not run |
| Idempotent keyless KafkaJS records were stored twice after a pause of 34 s | The gateway stored the timed-out request when it resumed. It now refuses it. | 39 | 0 | 35 |
| sarama lost `acks=0` records in the outage | Batches expired after 30 s although they delayed nothing. They now get 2 minutes. | 1,051 | 0 | 3, and 1,369 failed |
| Keyless kafka-python without retries failed sends in the outage | Metadata gave stopped ranges a gateway. They have no leader again. | 963 | 505 | 192 |
| aiokafka's retry of a removed batch failed at a new leader | It was compared like KafkaJS, although each of its connections sends ApiVersions 0. | Error | Acknowledged | By client id |

Still worse than 0.3:

- kafka-python queues records while the gateway holds its request for 10 s, and expires them itself after 30 s. An immediate error would fail sends in every short outage. With keys, 1,268 sends failed, and 1,130 on 0.3.
- A pause of its gateway for 34 s failed 2,552 and 3,253 of its sends, and 5 on 0.3. No other broker has a request to answer.
- Default KafkaJS repeats the stored part of a `send` whose retry succeeds: 7 records before these changes, 0 after, and 0 on 0.3. That depends on when the outage ends, and is not fixed. Only a final error or
  a guess from equal records prevents it, and the application's own retry would repeat them too.
- kafka-python 2.2 is taken to have Produce 7 and no handshake; it was not available. Accepting its retry by the replicated maximum timestamp was rejected: it would lose other records of a KafkaJS
  producer that sets timestamps. A replicated checksum of each retained batch would decide it.

What held: no acknowledged record was lost, and no other idempotent one repeated or reordered, in nine kills, three restarts, two decommissions, six pauses and two outages. Every idempotent duplicate
was keyless and in another partition. The kills caused none, so those above were not reproduced. sarama lost 0 records in the decommissions and 1 in the restarts. 568 batches from the
`lz4`, `zstd` and `gzip` tools, of 1 to 900,000 bytes and with 16 option sets, were accepted and read back. With a full producer table, the simulator stores a gateway's batches in order. Its ids, at most 256 per range and gateway, count toward the limits on new producers.

Wrong guess: a sweep over the phases of an overload reordered nothing, because the overload outlasted a round trip. The test delays the refusal instead.

The replaced tests are as strict as the new behavior allows. Three accept any retriable error, not an exact one. The simulator's unnamed client now sends ApiVersions 2, to keep the profile of KafkaJS.
