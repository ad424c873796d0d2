# A repeated `seal-unclean` failed after the salvage of a sealed segment

**Status:** fixed, unless the salvage lost nothing.

**Found by:** the model-run check of the salvage fixes.

**Symptom:** On real processes, the repetition exited with 1 and `INVALID_REQUEST` if the range had an active segment. The manual says to repeat the command after a timeout.

**Cause:** Only a gap counted as evidence of an earlier unclean seal, and a salvage leaves none.

**Fix:** Any unclean segment of the range counts. A salvage that keeps every record leaves no mark, so its repetition is still refused.

**Failed attempts:** None.

**Cost:** As after a gap, the command succeeds without a change for as long as the range has that segment.

**Test:** `UnreadableReplicaTest.acceptsRepeatedUncleanSealAfterSalvage` fails without the fix.
