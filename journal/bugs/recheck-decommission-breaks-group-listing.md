# During a decommission, new Kafka clients cannot list groups

**Status:** open. It is a regression from 0.2.

**Found by:** the second model-run check of the produce fixes.

**Symptom:** With one kafka-python producer connected, the broker closed its Kafka port 5 s into a decommission that took minutes. Java, librdkafka,
KafkaJS and kafka-python then failed to list groups.

**Cause:** `KafkaListener.disconnectUnacknowledgedProducers` closes the port once no active replica remains, before the sealed segments are copied,
while Metadata still lists the broker. Closing it only as the last step, or omitting the broker from Metadata, should fix it.

**Fix:** None yet. The fix that caused it stays, because its bug lost or skipped records, and this one does not.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `DecommissionListenerTest` is marked as expected to fail.
