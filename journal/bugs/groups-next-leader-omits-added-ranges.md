# A classic Java group stops reading added ranges when its leader leaves

**Status:** fixed.

**Found by:** the model-run group recheck.

**Symptom:** A topic grew from 3 to 6 ranges under two Java members with the default assignor, and they read all ranges. Then the leader left. In 4 of 4 groups,
the added ranges stayed unread for 272 s, without an error. Without the growth, 5 of 5 groups read all ranges within 3 s.

**Cause:** A Java member that never owned an added range keeps its metadata for 5 minutes, and assigns the old range count when it becomes the leader.
`TrackedTopic.recordGrowthCheck` ended the check at the first complete assignment, so the next leader gets no report.

**Fix:** The check of each subscribed topic restarts when another member computes the assignment. In the reproduction, 5 of 5 groups read all ranges within 6 s.

**Cost:** An assignor that omits a range on purpose gets five more reports per leader.

**Test:** `OutdatedRangeCountTest.reportsAddedRangeToNextLeaderThatOmitsIt` failed without the fix.
