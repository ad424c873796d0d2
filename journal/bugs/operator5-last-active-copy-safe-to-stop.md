# The only copy of an active segment was "safe to stop" after a restart

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** With two replicas lost, `broker status` of the restarted third exited with 0. Its restore from a backup then left `seal-unclean` with 0 of 2 records.

**Cause:** `ShardHealthScanner` called only the incarnations that a segment names critical.

**Fix:** Once fewer than two of those run, every readable replica of the segment is critical.

**Failed attempts:** None.

**Cost:** After a double failure, a restarted broker is not safe to stop until its segments are recovered.

**Test:** `UncleanSealTest.reportsRestartedSurvivorOfActiveSegmentAsUnsafeToStop` fails without the fix.
