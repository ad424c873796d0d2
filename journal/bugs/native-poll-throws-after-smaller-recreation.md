# A group's poll threw after its topic was recreated with fewer ranges

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** `GroupConsumer.poll` threw `UNKNOWN_RANGE` in 15 of 15 recreations, if the member started its ranges before the coordinator had noticed the change (GRP-6).

**Cause:** `AssignedRanges` starts a range by its topic's name, and expected only `UNKNOWN_TOPIC` before a revocation.

**Fix:** It also retries `UNKNOWN_RANGE`, until the coordinator revokes the range.

**Failed attempts:** None.

**Cost:** None.

**Test:** `GroupRecreationTest.pollsTopicThatWasRecreatedWithFewerRangesBeforeTheirStart` failed without the fix.
