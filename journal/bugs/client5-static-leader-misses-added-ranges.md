# A range that was added while a static Java leader restarted stayed unassigned

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** The range was still unassigned after 330 s.

**Cause:** The returning leader skips the assignment (KIP-814), and takes its new metadata as that of the old assignment. The coordinator reported the omitted range
only by closing the connection, and the resulting refresh showed no change.

**Fix:** A static Java leader also gets `REBALANCE_IN_PROGRESS`. A topic that was created during the restart stayed unassigned too, because only a computed
assignment was checked for omitted topics. It now counts as a topic with omitted ranges.

**Failed attempts:** None.

**Cost:** A group with a static Java leader may rebalance twice for an added range, and up to five times if its assignor omits the last range on purpose.

**Test:** `GroupTopicChangeTest.rebalancesForRangeAddedDuringRestartOfStaticJavaLeader` and `rebalancesForTopicCreatedDuringRestartOfStaticJavaLeader` fail without the fix.
In the original reproduction, the range is assigned after 3 s.
