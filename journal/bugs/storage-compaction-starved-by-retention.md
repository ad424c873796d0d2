# Retention kept a busy range from ever being compacted

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** With `compact,delete`, every pass failed with `an input is deleted`, and the next one started from nothing.

**Cause:** Indexing took longer than the interval at which retention deletes segments, and the first output began at the segment that was the oldest before the
indexing.

**Fix:** If the failed step's input is deleted, the broker starts a new pass and keeps its index, provided that the clean offset is the same and the new pass
reaches as far. A resumed pass begins with outputs of one input, and merges more as its lead over retention grows.

**Failed attempts:** Skipping the segments that are about to expire was rejected: a longer retention would keep their values after a later pass has removed the
tombstones.

**Cost:** A resumed pass leaves more segments, which the next one merges.

**Test:** `CompactionProgressTest.completesPassWhileRetentionDeletesItsOldestInputs` failed without the fix and passes with it. The original reproduction
passes.
