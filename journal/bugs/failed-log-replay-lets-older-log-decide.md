# An older log could decide a disk replacement

**Status:** fixed

**Found by:** reading the code.

**Symptom:** Not seen in a run. If the newest log of a shard without a quorum failed to replay, or had stopped its replica, an empty directory could replace a disk that this log still needed.

**Cause:** The voter omitted that shard from its answer, and the assessment took the newest of the remaining logs.

**Fix:** The replacement waits unless every voter that reports a log has also inspected it.

**Test:** `StorageLossAssessorTest.blocksReplacementUnlessEveryLogIsInspected`.
