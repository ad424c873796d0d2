# A KafkaJS send to an added partition succeeds without its records in a shard outage

**Status:** in 0.4, shared with Kafka (L5 of [the known losses](../known-losses.md)). In 0.3, open for a producer of several topics.

**Found by:** the model-run check of the KafkaJS outage fix.

**Symptom:** Five brokers were split 3:2, and the two with the shard's quorum raised a topic from one partition to four. New producers at the other three then sent to partition 3.
Each `send` succeeded, and no record was stored (B4). With the increase before the split, each failed.

**Cause:** A request for several topics gets [routes without an error](kafka-kafkajs-shard-outage.md), which can have [an old partition count](k08-topics-in-shard-outage.md).
KafkaJS skips a partition that its metadata lacks, and sends no request for it.

**Failed attempts:** None was built. An error stops the healthy topics, a topic without partitions stops the appends to its active segments, and additional partitions change the mapping of keys.

**Cost:** None.

**Test:** None; it needs the real client. `StaleRouteHintTest.givesNoOutdatedPartitionCountFromLaggingReplica` shows the old count.
