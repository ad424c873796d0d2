# A group with offsets in thousands of topics could not be deleted

**Status:** fixed

**Found by:** the model-run check of the group fixes.

**Symptom:** Every deletion of a group with 8,000 topics timed out. Release 0.2 was not affected.

**Cause:** A topic that is not in `CommitOrderCache` refuses every earlier ticket. The retry needed all topics in the cache, and evicted some itself.

**Fix:** `RefusedDeletions` keeps one digest of the refused attempt's epochs per group. If the retry's sessions directly succeed those, nothing was
written in between, and a ticket from after the refusal is admitted.

**Failed attempts:** None.

**Cost:** Such a deletion takes two attempts. Up to a 64th of `group.memory.bytes` for the digests.

**Test:** `GroupMemoryPressureTest.deletesGroupWithMoreTopicsThanCachedCommitOrders` failed without the fix. `refusesRetriedDeletionThatPrecedesCommit`
checks that a delayed copy is still refused. The original reproduction passes.
