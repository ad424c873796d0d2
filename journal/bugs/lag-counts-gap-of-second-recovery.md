# A group's lag included the gap of a second recovery

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** A range with 3 records had a lag of 1,000,000,003.

**Cause:** Each recovery adds a gap before the first segment of an empty range, and a listing named only the last.

**Fix:** `Range.listPage` names every gap between the start offset and the first segment.

**Test:** `RecoveryEvidenceTest.countsNoLagInConsecutiveGapsOfEmptyRange`.
