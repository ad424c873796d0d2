# A recovery discarded a segment whose epoch an uncommitted seal had used

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** 230 records in 23 ranges were deleted, and their offsets were acknowledged again.

**Cause:** An uncommitted seal left the range idle at epoch 2. The majority's unsealed segment with that epoch then counted as abandoned. An uncommitted move of an idle leader had the same effect.

**Fix:** As for [the uncommitted roll](operator-recovery-empties-segment-of-uncommitted-roll.md). An output of compaction also replaces no inputs that are all intact, since its commit is unproven.

**Test:** `DeposedLeaderRecoveryTest.keepsSegmentWhoseEpochUncommittedSealHasUsed`, and "uncommitted output" in `ShardRebuilderTest.rebuildsChain`.
