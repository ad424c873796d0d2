# During a decommission, new Kafka clients cannot list groups

**Status:** fixed

**Found by:** the second model-run check of the produce fixes.

**Symptom:** With one kafka-python producer connected, the broker closed its Kafka port 5 s into a decommission that took minutes. Java, librdkafka,
KafkaJS and kafka-python then failed to list groups.

**Cause:** `KafkaListener.disconnectUnacknowledgedProducers` closed the port once no active replica remained, before the sealed segments were copied,
while Metadata still listed the broker.

**Fix:** Producers that may be KafkaJS stay connected, and the port stays open, until the removal starts. The removal then waits for their last batches.

**Failed attempts:** None; not attempted yet.

**Cost:** These producers use two hops for the whole decommission. The port of a listed broker is still closed for the last polls, which are 500 ms apart, or until an
interrupted command is repeated.

**Test:** `DecommissionListenerTest.acceptsKafkaConnectionsForAsLongAsMetadataListsTheBroker` was an expected failure, and passes.
