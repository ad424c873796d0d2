# Recreating a topic blocked its KIP-848 groups for five minutes

**Status:** fixed

**Found by:** the model-run topic check.

**Symptom:** The group stayed in `Reconciling` until the rebalance timeout.

**Cause:** A member commits before it releases the deleted ranges. The commit was checked against the new topic and got `STALE_MEMBER_EPOCH`, which
the Java client repeats.

**Fix:** `AssignmentHistory` remembers a topic's old id until the member has released it. Such a commit gets `UNKNOWN_MEMBER_ID` (see `group3-recreation-blocks-commit-sync`), as it does
while the topic is absent.

**Failed attempts:** None.

**Cost:** None.

**Test:** `GroupTopicChangeTest.refusesKip848CommitOfRecreatedTopicWithFinalError` failed without the fix. The original reproduction passes.
