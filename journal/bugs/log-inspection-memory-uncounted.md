# A log inspection used memory that no limit counted

**Status:** fixed. No broker was seen to exit from it.

**Found by:** the model-run check of the disk fixes, by reading.

**Symptom:** After all brokers of 96 MiB with one large shard restarted, one of them on an empty disk, the other two had up to 39 MiB live in heaps of 47 MiB.

**Cause:** `ShardLogInspector` decodes a second copy of a shard's state, whatever memory is left. It then kept three messages for each segment on the missing disk,
for all shards, until the next restart.

**Fix:** A voter refuses the whole inspection with `OVERLOADED` if a copy of a shard would exceed 1.25 times `state.bytes`. Leaving out only that shard would let an older log decide.
The lists take 32 bytes per segment, and are released 30 s after the last inspection.

**Failed attempts:** Counting the state twice, for its encoded and its decoded copy, refused a replay of a size that had succeeded. The reserve for a snapshot already covers the former.

**Cost:** If one shard takes most of a full broker's memory, a replaced disk needs `declare-lost` or a larger heap after a restart of all voters.

**Test:** `UnverifiedCopyTest.keepsVolumeWhileVoterLacksMemoryForReplay` fails without the fix. `PackedSegmentEndsTest` checks the lists.
