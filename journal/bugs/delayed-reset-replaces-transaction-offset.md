# A delayed reset replaced the offset of a later transaction

**Status:** fixed in 0.5.

**Found by:** reading, while looking for other paths that ignore pending offsets.

**Symptom:** In the simulator, a Java client's delayed reset lowered an offset that a transaction without a member had committed since.

**Cause:** `CommitOrder` recorded the commits of members and plain commits, but not those of such a transaction.

**Fix:** It records them per range. A record per topic would starve plain commits of other ranges beside a busy job.

**Failed attempts:** None.

**Cost:** A Java client reconnects once to change a range that a transaction has written since it connected.

**Test:** `PendingOffsetsTest.refusesDelayedResetThatPrecedesTransaction` failed without the fix.
