# A briefly full coordinator ended a running member

**Status:** fixed

**Found by:** the model-run check of the group fixes.

**Symptom:** A pattern member got the fatal `GROUP_MAX_SIZE_REACHED` when a topic was created while other groups held the memory. Release 0.2 was not affected.

**Cause:** The fix of `scale-wide-pattern-blocks-coordinator` gave that error whenever memory was short. Large groups that name their topics had the
same defect, which a move to a busy coordinator could also trigger.

**Fix:** The error is given only if the group would not fit even alone. Otherwise the topics are withheld, with a warning, until memory is free.

**Failed attempts:** None.

**Cost:** A member gets no error while other groups hold the memory for its new topics.

**Test:** `GroupMemoryPressureTest.assignsNewTopicAfterOtherGroupsHaveFreedMemory` failed without the fix, for a pattern and for names. The original
reproduction passes.
