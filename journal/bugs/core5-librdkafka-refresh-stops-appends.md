# A librdkafka producer stops appending to working segments in a shard outage

**Status:** fixed, except for a producer of one topic before librdkafka 2.11 that asks on a connection without an earlier Produce.

**Found by:** the model-run core check.

**Symptom:** After its next metadata refresh, a librdkafka producer's records for the shard's topics time out, although their active segments still take appends.
No record is lost or wrongly acknowledged.

**Cause:** `HintPolicy` gives librdkafka routes only in requests that cannot be lookups. A producer of one topic, or one that connects before its first send, sends the same
request as a lookup, gets only the error, and drops its routes.

**Fix:** Three more kinds of request get routes:

| Request | Entries |
|---|---|
| Several topics, with creation permitted or after a Produce | The error, then the routes. DescribeTopics never permits creation. |
| One topic, in Metadata 13 (from 2.11), unless it looks like an admin client's DescribeTopics | The routes between two errors. Since 2.10 the cache ignores that error, and a lookup still reports it. |
| One topic, in an earlier version, after a Produce | The error, then the routes with an error on each partition. |

librdkafka prefers its least idle connection for Metadata, so an active producer asks on one that has produced.

**Failed attempts:** None was built. In the remaining case the request equals an admin client's lookup, which returns the last entry. Routes would make a possibly deleted topic
look current, against G3. [kafka-shard-outages.md](../kafka-shard-outages.md) has the options.

**Cost:** Before 2.11, `list_topics` on an active producer reports the error for each partition instead of the topic. DescribeTopics through a producer's
handle rejects a response that repeats an affected topic.

**Test:** `StaleRouteHintTest.givesMarkedRoutesToLibrdkafkaConnectionThatHasProduced`, `givesRoutesToLibrdkafkaProducerThatConnectedBeforeItsFirstSend` and
`enclosesRoutesInErrorsForCurrentLibrdkafka` failed without the fix. On five real brokers, with a refresh every 3 s, 325 (2.0.2) and 286 (2.14.1) of 443 records
timed out before, and none after. `givesRoutesToLibrdkafkaProducerOfOneTopic` shows the remaining case, and is expected to fail.

`repeatsNoTopicInDescribeTopicsOfActiveLibrdkafkaProducer` shows the `_BAD_MSG`, and is expected to fail. `rd_kafka_DescribeTopicsResponse_parse` rejects every repeated or unrequested name,
and the request equals a refresh that forbids creation. Answering it with only the error was built, and producers of 2.14.1 lost their routes. Only the routes would describe a possibly deleted topic.
