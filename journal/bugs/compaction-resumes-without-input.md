# A pass of compaction resumed without an input

**Status:** fixed.

**Found by:** a model-run check, by reading. Only the resume itself was shown, in a unit test.

**Symptom:** Retention overtook a pass, and left only the empty segment of an unclean seal within its index. The pass resumed. By reading, it then fails at once,
and `isOvertaken` either resumes it again or uses `firstInputIndex` of the previous, longer list.

**Cause:** `tryResumePass` required an input within the index, but not one with records.

**Fix:** It requires records, so each resume sets `firstInputIndex`. Otherwise the pass fails, and a new one starts. No attempt failed, and the fix has no cost.

**Test:** `RangePassTest`.
