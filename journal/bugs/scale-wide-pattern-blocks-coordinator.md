# One wide pattern got a subset of its topics and filled its coordinator

**Status:** fixed

**Found by:** the model-run scale check.

**Symptom:** A KIP-848 pattern silently got 10,000 of 40,000 topics, and no other group could start on that broker.

**Cause:** Matches were added until `group.memory.bytes` was used up, and the rest were skipped.

**Fix:** A pattern's new topics are tracked only if all of them fit. Otherwise its members get `GROUP_MAX_SIZE_REACHED`. The last quarter of the
memory is reserved for small groups.

The members of a large group get the same error if a topic that they name does not fit, which covers classic patterns.

**Failed attempts:** None.

**Cost:** A large group can use three quarters of `group.memory.bytes`.

**Test:** `refusesSubscriptionWhoseTopicsExceedMemory`, `refusesClassicAssignmentThatWouldOmitTopicsForLackOfMemory` and
`GroupScaleTest.refusesPatternThatExceedsMemoryAndAdmitsOtherGroups` failed without the fix. The original reproduction passes.
