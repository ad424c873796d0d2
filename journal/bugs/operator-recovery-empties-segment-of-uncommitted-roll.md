# After a recovery, a deposed leader sealed a segment with acknowledged records as empty

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** 869 of 1,040 acknowledged records were deleted, and 79 offsets were acknowledged twice.

**Cause:** The recovery replayed the survivor's whole log. An uncommitted roll named the deposed leader for an epoch that the majority had opened elsewhere. That broker took the segment for its own opening, could not open it, and sealed it as empty.

**Fix:** The source is the [proven part of the log](../unproven-commands.md). No unproven seal or opening applies, and the data replicas decide the chain.

**Test:** `DeposedLeaderRecoveryTest.keepsSegmentWhoseEpochUncommittedSealHasUsed`.
