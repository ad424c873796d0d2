# Kafka Metadata while a shard is down

## Problem

`LEADER_NOT_AVAILABLE` is the correct answer for a dead shard's topic, but it made clients stop their healthy topics, against G4. The Java producer
forgets a topic that has an error, and then blocks in `send` for 60 s per record. librdkafka does not cache such a topic, reports it as unknown, and
does not join a classic group.

## What is impossible

Both clients continue only with a successful entry that has the right partition count. No broker can give that as a linearizable answer. A delete
must succeed while any minority of the shard is unreachable. That minority cannot tell this history from one without the delete, so once it is all
that is left, it can claim neither that the topic exists nor that it is absent. G3 and G4 can both hold only if lookups get a refusal while the
clients' routing caches get routes. But both use the same request.

## Options

| Option | Outcome |
|---|---|
| No error, with one partition or none | Built earlier: keys went to the wrong partition, or sends failed ([consumer-groups.md](consumer-groups.md)). |
| An error on which `send` fails at once | Only "invalid topic" and "not authorized" do, and neither is retryable. |
| An empty broker list, which makes the Java client keep its cache | It also ignores the new leaders of healthy topics. |
| Prove existence through an unfenced active segment | Sound, since a delete fences first. But one idle topic without such a proof blocks the producer. |
| Repeat only what this connection was told | Clients ask a random broker, and one error erases the topic. |
| Guess the caller from the client id or the auto-create flag | `consumer.partitionsFor` sends the same bytes as a producer. |
| **List the topic twice: with the error, and with its last known routes** | Chosen. |

The Java client's admin and `partitionsFor` requests look at the errors of a response first. Its routing cache takes partitions from every entry
without one. That cache was never linearizable, since it answers for five minutes without a request, and each leader validates what it receives.

**A wrong guess:** routes first, so that librdkafka's bindings, which keep the last entry, would show the error. Release 2.14.1 then joined, but
2.0.2 deletes its cache entry on an error, and failed 8 of 8 times. The routes must come last, so librdkafka gets them only in requests that are
not lookups: those that name several topics, on a connection that behaves like a consumer's. New members of both releases then read the healthy topic
after 3.1 to 5.6 s in 12 of 12 starts, with no error, and `kcat -G` kept running.

Other libraries first got only the error, which stopped their healthy topics. Now the request decides, and not the library's name:

| Request | Entries of an affected topic |
|---|---|
| One topic | The error. No healthy topic depends on the response. |
| Several topics, creation permitted | Only the routes, since KafkaJS discards a response with any error. The admin clients of KafkaJS and sarama never permit creation. |
| Several topics, from a connection like a consumer's, or in a version without that flag | The error, then the routes with an error on each partition. |
| Any other | The error. |

The routes come from the shard's remaining replicas, because a producer can start during the outage and ask a broker that has never seen the topic.
There are none if any replica has applied a delete, or replicas disagree on the id.

## What remains

- A replica that missed the last commits can supply a deleted topic or an old partition count to a routing cache. A client that had started just
  before the change would have the same.
- With no reachable replica and no earlier lookup, nobody knows the partition count, and the Java producer blocks.
- Records for partitions without a leader wait in the producer's one buffer until they expire. Only a non-retryable error could free it earlier.
- A librdkafka request for one topic may be a lookup. Before 2.11, it [gets routes](bugs/core5-librdkafka-refresh-stops-appends.md) only after a Produce.
