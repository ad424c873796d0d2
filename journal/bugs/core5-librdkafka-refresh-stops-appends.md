# A librdkafka producer stops appending to working segments in a shard outage

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** After its next metadata refresh, a librdkafka producer's records for the shard's topics time out, although their active segments still take appends.
No record is lost or wrongly acknowledged.

**Cause:** `HintPolicy` gives librdkafka routes only in requests that cannot be lookups. A producer of one topic, or one that connects before its first send, sends the same
request as a lookup, gets only the error, and drops its routes.

**Fix:** None.

**Failed attempts:** None was built. librdkafka's lookups return the last entry of a topic, so routes would make a possibly deleted topic look current, against G3.
The retryable error is the safe side; [kafka-shard-outages.md](../kafka-shard-outages.md) has the options.

**Cost:** None.

**Test:** `StaleRouteHintTest.givesRoutesToLibrdkafkaProducerOfOneTopic` is expected to fail.
