# A classic Java group with `client.rack` rebalances in planned changes

**Status:** fixed for clusters of up to three data centers. With more, a new segment can really move to other ones.

**Found by:** the model-run reports check.

**Symptom:** All partitions are revoked at a graceful restart or a drain of one of three brokers, and when a partition goes idle in a cluster of four.

**Cause:** The group's leader joins again whenever the racks of a partition's replicas change. `TopicDescriber` lists the replicas of the active segment, so a
stopped broker disappears, whereas Kafka keeps it as an offline replica. For an idle range, it lists the next two broker ids without regard to their data
centers.

**Fix:** `ReplicaLister` completes each list to three data centers, or to all if there are fewer, with the most available broker of each missing one. That
broker is out of sync, or offline if it is dead, as a stopped replica is on Kafka.

**Failed attempts:** None.

**Cost:** While a data center takes no segments, a list can have more than three replicas, and Kafka tools report it as under-replicated.

**Test:** `ReplicaRacksTest.reportsSameRacksAfterDrainOfFollower` failed without the fix. `listsStoppedFollowerAsOfflineReplica` and
`reportsAllRacksForIdlePartitions` cover the other triggers.
`reportsSameRacksAfterRestartOfFollowerInFourDatacenters` is expected to fail. Twelve rounds of rolls without a fault kept their racks.

With four data centers, the data really moves. Java's `PartitionRackInfo` accepts an added rack only if that broker was listed as offline before. Only a list that ignores the
segment's placement would stay equal, and rack-aware assignors would then give partitions to consumers that have no replica nearby. That was not built.
