# A new native `LATEST` group read a whole topic if its coordinator ran release 0.1

**Status:** fixed.

**Found by:** the model-run check of the group fixes.

**Symptom:** Against three brokers of 0.1, 3 of 3 groups read all 100 old records. The previous client read none.

**Cause:** `InitialPositions` took the initial range count from `TopicOffsets.range_count`, which 0.1 does not send. Every range then counted as added later.

**Fix:** The client looks the topic up if the count is 0.

**Test:** `LatestStartTest.startsAtEndIfCoordinatorOmitsRangeCount` failed without the fix.
