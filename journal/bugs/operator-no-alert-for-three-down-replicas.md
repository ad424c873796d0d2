# No alert fired when all three replicas of an active segment were down

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** Appends failed for 90 s while `seglog_replication_blocked_recoveries` was 0 on every broker.

**Cause:** The gauge counted failed recovery attempts, and only a live replica makes one.

**Fix:** The shard's leader adds the active segments without any live replica to the same gauge, from the scan that requests recoveries.

**Failed attempts:** None.

**Cost:** None.

**Test:** `BlockedRecoveryGaugeTest` failed without the fix and passes with it. The original reproduction passes.
