# A range was never compacted again after the unclean seal of an empty segment

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** Every pass rewrote the segments before the gap and then failed, so the range grew without bound. It was a regression from 0.2.

**Cause:** The pass's window of offsets ended in the gap, after the empty segment. `RangePass` counted that segment as a further input, so no output was the last.

**Fix:** The choice of the next input and the test for the last output both skip empty segments.

**Failed attempts:** None.

**Cost:** None.

**Test:** `CompactionProgressTest.compactsBeyondEmptySegmentOfUncleanSeal` fails without the fix.
