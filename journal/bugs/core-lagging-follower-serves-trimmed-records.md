# A lagging follower served trimmed records

**Status:** fixed

**Found by:** the model-run check of the core.

**Symptom:** After 100 ms of packet loss, a read that started after an acknowledged trim got the trimmed records in 7 to 12 of 15 tries.

**Cause:** A read was confirmed with the leader only if the replica already had records at its offset. A follower's end is not the range's end, and it pushed the delayed batches before it got the new start offset. A leader skipped the confirmation at its commit offset,
although a deposed one can still commit the batches that it has stored.

**Fix:** A follower confirms every read that starts there. A leader skips that only if it has stored nothing at the offset. The same confirmation fails for a deleted topic.

**Failed attempts:** A first test used a Kafka fetch, and passed without the fix: its read runs in a later task, after the follower has the start offset.

**Cost:** One or two round trips when a reader starts at the end of a follower, or at a leader with appends in flight. None for later reads.

**Test:** `FollowerReadTest.servesNoTrimmedRecordThatFollowerLacksWhenReadStarts` failed without the fix. The case of the deposed leader was found by reading, and has no test of its own.
