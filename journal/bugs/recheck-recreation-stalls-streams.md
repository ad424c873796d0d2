# Recreating an input topic stalls a Streams job's other topics for 45 s

**Status:** open. It is a regression from 0.2.

**Found by:** the second model-run check of the group fixes.

**Symptom:** 12 of 12 jobs with a commit interval of 100 or 1,000 ms paused for their session timeout; none did on 0.2.

**Cause:** The commit for the deleted topic gets `ILLEGAL_GENERATION`. Streams then joins under a new member id without leaving, and the rebalance
waits for the former id.

**Fix:** None yet. The fix that caused it stays, because its bug lost or skipped records, and this one does not.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `GroupTopicChangeTest.rebalancesPromptlyAfterFencedStreamsMemberJoinsWithNewId` is marked as expected to fail.
