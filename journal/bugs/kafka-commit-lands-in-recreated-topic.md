# A classic member's offset in a deleted topic was committed to its successor

**Status:** fixed

**Found by:** the model-run kafka check.

**Symptom:** A commit of offset 100 succeeded after a recreation, and the group skipped the first 100 records of the new topic.

**Cause:** Classic members were checked only by topic name.

**Fix:** The coordinator marks a deleted topic on each member that had it. Its commits get `REBALANCE_IN_PROGRESS`, and its next assignment omits the
topic, so that a cooperative member drops its position too. SyncGroup looks its topics up again, so a member that joins after the recreation is not
marked.

**Failed attempts:** None.

**Cost:** Two rebalances per recreation, and one coalesced lookup per topic at each SyncGroup.

**Test:** `GroupTopicChangeTest.refusesClassicCommitUntilMemberHasDroppedRecreatedTopic` failed without the fix. The original reproduction passes.
