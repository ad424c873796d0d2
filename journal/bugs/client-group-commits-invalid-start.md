# A group committed a start offset beyond the end

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** `consume --group --from-offset 50` on 10 records failed, but committed 50. The group later skipped offsets 0 to 49.

**Cause:** `AssignedRanges` recorded a configured start offset as the position before any broker had accepted it.

**Fix:** The offset becomes a position only if it lies between the start and the end of the range.

**Failed attempts:** None.

**Cost:** Two offset lookups per range that starts at a configured offset.

**Test:** `GroupStartOffsetTest.commitsNoStartOffsetBeyondTheEnd` failed without the fix and passes with it. The original reproduction passes.
