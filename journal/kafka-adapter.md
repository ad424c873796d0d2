# The Kafka adapter

## Problem

Existing clients must work with only a new bootstrap address. They assume things that Seglog does not have: leaders that
rarely change, a full copy of the metadata on every broker, and one controller. They also send all their topics over one
connection whose responses keep request order, so one slow topic delays the others, which G4 forbids.

The decisions below come from reading the sources of the Java client, librdkafka and KafkaJS, and from tests on real
clusters. Unless a figure is given, the rejected option was not built. Speed against Kafka is in
[peer-comparison.md](peer-comparison.md).

## Codec

The generated classes of kafka-clients decode and encode every version. Two additions were needed:

- Their limits apply per array, and two bytes of a request can become an object. The reader therefore counts fields against
  a heap budget.
- A response is sized first and written straight into the pooled frame.

A connection moves to a data loop at its first frame, and only then are Kafka classes loaded. A health check that merely
opens the port costs nothing.

## Fetch

Kafka's broker visits every partition of a session for each fetch. Here a partition enters a ready list when its range
commits or its fetch offset changes, and only that list is read.

| Question | Chosen | Rejected |
|---|---|---|
| Where a session lives | In its connection. Clients without sessions (librdkafka, kafka-python, KafkaJS) use the same state, so only their codec work grows with idle partitions. | A broker-wide cache needs eviction and would be shared by loops. The Java client resets its session at a disconnect anyway. |
| Loads and disk reads | A read returns what is in memory and starts the rest. Completion makes the partition ready again. | Awaiting each partition lets a dead shard or a slow disk hold the response. |
| Ranges of another loop | Three hops: notice, one task with all reads, result. | Reading on the owner at commit saves two hops, but the data may arrive after the response has left. |
| Fairness at the size limit | Partitions that got nothing go first next time. | A fixed order starves the last ones. |

## Leader epochs

Every roll increments the epoch, usually without a leader change. Kafka's `FENCED_LEADER_EPOCH` would turn each into a
metadata request by every consumer. The check protects against truncated logs, and Seglog serves only committed records, so
requests' epochs are ignored.

The first idea for OffsetForLeaderEpoch was to return the commit offset always. That is wrong for a recreated topic: a
consumer at offset 1 of the old topic would pass validation and skip the first record of the new one. If the epoch precedes
the first segment, the answer is now that segment's base offset.

## Errors for idempotent producers

- librdkafka survives `UNKNOWN_PRODUCER_ID` only if the batch's retry count is 0, and `NOT_LEADER_OR_FOLLOWER` does not
  increment that count. It is therefore the error for every transient refusal except overload.
- The Java client starts a new epoch on `UNKNOWN_PRODUCER_ID` only if the response has a log start offset.
- Accepting any sequence from an unknown producer would avoid that error. It was rejected: if the first of two pipelined
  batches is refused and the second accepted, the retry of the first looks like a duplicate and is lost.
- With a host load above 100 on 32 cores, 12 Java producers at 50,000 records/s got 14,627 redirects and 1,028
  `OUT_OF_ORDER_SEQUENCE_NUMBER` errors in 40 s. The latter looked like lost producer state. The likely cause is a later
  batch reaching the new leader before the retry of an earlier one: the clients retried, none changed its epoch, and
  verification found no duplicate or gap.

Renumbered batches and recreated topics are in [kafka-producer-epochs.md](kafka-producer-epochs.md).

## Dead shards

A fixed short lookup timeout would fail requests during every shard election, and a long one would stall all topics of a
connection while one shard is down. Each loop waits 1.5 s once and remembers the shard. At first, later requests waited 25 to 50 ms.
But a client repeats such requests for the whole outage, and each delays the responses behind it. They now fail at once, while one
probe per shard waits for the recovery. What Metadata says meanwhile is in [kafka-shard-outages.md](kafka-shard-outages.md).

An append that is merely slow must not time out, because a producer without idempotence would store it twice. After 100 to 200 ms
the adapter probes the shard, and fails the append only if the shard does not answer.

## Metadata

| Question | Decision |
|---|---|
| Broker list at 1,000 brokers | The plan was one short list for everyone. But librdkafka disconnects from each omitted broker, asks any broker, and names only some of its topics, so no broker knows what it uses. Only the Java client gets the short list: 10 of 1,000 brokers for one partition in the unit test. A second reading of librdkafka confirmed this. It also asks for all brokers when it connects, so a short list would not save its thread per broker. **The short list was wrong for Java too, and is removed.** A producer asks any broker for only its new topics, and replaces its whole list: with 66 brokers, Kafka's `ProducerMetadata` kept the leaders of 12 of 100 partitions. No broker can tell such a request from a full one. |
| A leader that has just died | The Java client doubles its delay after each unchanged answer (100, 200, 400, 800 ms). The broker instead holds the response and repeats the lookup every 50 ms, for at most 1.5 s. Not measured alone. |
| All topics | A timed cache would break G3. Requests share the next scan. At first each loop kept response objects in its share of the budget: by the estimates, 100,000 topics of 12 partitions needed 266 MB, and with six loops not even the names fitted. One scan per broker now keeps the topics encoded. Figures: [kafka-speed.md](kafka-speed.md). |

## Bugs and false alarms

- Produce before version 13 names topics, and each loop caches their ids. After a topic was recreated, the first send of a
  new producer met the old id and got a retriable error, which kafka-python does not retry by default. Each connection now
  looks a name up once. Found by reading.
- KafkaJS delivered 12 of 500 records of a partition twice, which looked like a lost offset commit. It rejoins its group at each
  leader change and resumes from the committed offset. In an instrumented run, none of 152 fetched offsets was below an
  acknowledged commit.
- `KafkaFuzzTest`, run once with 60,000 connections, found that Kafka's library throws while it builds the error response to a Produce
  without records. Every such exception now closes only that connection.
