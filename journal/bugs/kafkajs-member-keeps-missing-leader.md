# A KafkaJS member skips partitions for minutes after a shard outage

**Status in 0.3:** open.

**Status in 0.4:** Fixed by [the gateway](../kafka-gateway.md): routes without an error name it as the leader of every partition. That is by reading; the client was not run again.

**Found by:** the model-run check of KafkaJS groups in a shard outage, in one of two runs.

**Symptom:** A member of a group with two topics restarted during the outage. 45 s after the outage, it read three of its five partitions of the affected topic.

**Cause:** By reading: it had cached [routes without an error](kafka-kafkajs-shard-outage.md), in which a partition on a dead broker has the leader id -1. It fetches such a partition
from no broker. Only the group's leader refreshes its metadata in a rebalance, so the others wait for `metadataMaxAge` (5 minutes). No record is lost.

**Failed attempts:** None was built. The request equals a producer's. Omitting the partition would change that producer's mapping of keys, naming a live broker would direct its
keyless records there, and an error stops the healthy topics.

**Cost:** None.

**Test:** None; it needs the real client.
