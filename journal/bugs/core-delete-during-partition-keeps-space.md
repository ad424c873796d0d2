# A broker that was cut off kept the data of a deleted topic

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A topic was deleted while one broker was cut off for 15 s. Two minutes after the partition, that broker still held all its segments.

**Cause:** Deletion notices are sent once, and not to a dead member. Without a restart, the next `InventoryAudit` was 30 to 60 minutes away.

**Fix:** A broker that refutes a suspicion or its declared death starts an audit 20 to 40 s later. The audit deletes only on the shard's current answer. A
notice that is lost although gossip never suspects the broker still waits for the periodic audit.

**Failed attempts:** Repeating the notices was rejected on paper. The shard leader would hold every deleted segment of a dead broker in memory, lose them at
an election, and later send an answer that is no longer current.

**Cost:** One audit after each suspicion of a broker: a digest per shard and a check per active replica. Repeated suspicions cause at most one per 20 s.

**Test:** All five cases of `MissedDeletionTest` fail without the fix. The original reproduction passes.
