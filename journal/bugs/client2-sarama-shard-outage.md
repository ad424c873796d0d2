# A shard outage stops a sarama group's healthy topics

**Status:** open.

**Found by:** the model-run client2 check.

**Symptom:** A sarama 1.22.1 group with one affected topic receives nothing until the outage ends. Each `Consume` fails with an error that says that the topic
does not exist. Newer releases were not tested.

**Cause:** By reading: the coordinator forces a rebalance, and `MetadataHandler` gives sarama no route hints. The group's leader fails the whole assignment for
a topic without partitions.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ShardOutageClientsTest.requiresNoRebalanceThatSaramaCannotComplete` is marked as expected to fail. It shows the forced rebalance and the topic
without partitions.
