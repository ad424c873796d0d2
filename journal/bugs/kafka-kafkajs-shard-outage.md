# A shard outage stops a KafkaJS group's healthy topics

**Status:** open.

**Found by:** the model-run kafka check.

**Symptom:** A KafkaJS 2.2.4 group with one affected topic receives nothing until the outage ends. Its consumer restarts in a loop with "There is no leader for
this topic-partition".

**Cause:** The coordinator forces a rebalance to withhold the topic. The KafkaJS leader needs metadata for that, and fails a whole response in which any topic
has an error. The affected topic has `LEADER_NOT_AVAILABLE` throughout the outage.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ShardOutageClientsTest.requiresNoRebalanceThatKafkaJsCannotComplete` is marked as expected to fail. It shows the forced rebalance and the error in
the metadata.
