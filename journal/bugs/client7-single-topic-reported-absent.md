# sarama and aiokafka report a topic of an unavailable shard as absent

**Status:** fixed.

**Found by:** the model-run clients and connectors check.

**Symptom:** A producer of sarama 1.22 or aiokafka 0.10 that starts or refreshes its metadata in a shard outage fails its sends with an unknown-topic
error. Producers with cached routes keep appending.

**Cause:** For a request that names one topic, `HintPolicy` gave these libraries `LEADER_NOT_AVAILABLE` without partitions, which they turn into
that error.

**Fix:** If the request permits creation, as a producer's does, a second entry has the last known routes. The first keeps the error, and each partition of the second has one
that routing ignores, so a lookup sees an error in either.

A new connection whose lookup fails uses the broker's last known id of the name, as an older connection does. It first waits for its batches to an earlier id of the name.

**Failed attempts:** With the routes alone, new producers got `NOT_LEADER_OR_FOLLOWER` for active segments.

**Cost:** A leader that has never looked the name up refuses retryably. These producers can use an old partition count during the outage, as others do (K8).

**Test:** `StaleRouteHintTest.givesMarkedRoutesToUnrecognizedProducerOfOneTopic` and `appendsToActiveSegmentOnNewConnection`.
`KafkaJsProducerTest.keepsOrderOfBatchesThatFallBackToCachedIdOfRecreatedTopic` stores two batches in reverse order without that wait.
