# A classic Java group with `client.rack` rebalances in planned changes

**Status:** open.

**Found by:** the model-run reports check.

**Symptom:** All partitions are revoked at a graceful restart or a drain of one of three brokers, and when a partition goes idle in a cluster of four.

**Cause:** The group's leader joins again whenever the racks of a partition's replicas change. `TopicDescriber` lists the replicas of the active segment, so a
stopped broker disappears, whereas Kafka keeps it as an offline replica. For an idle range, it lists the next two broker ids without regard to their data
centers.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ReplicaRacksTest.reportsSameRacksAfterDrainOfFollower` is marked as expected to fail. It covers the drain.
