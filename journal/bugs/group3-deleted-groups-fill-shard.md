# Deleted groups filled the offset memory of their shard

**Status:** fixed

**Found by:** the model-run check of the group fixes.

**Symptom:** After 2,040 deleted groups and a limit of 1 MiB, no group could commit. Release 0.2 was not affected.

**Cause:** The fix of `k09` left an empty entry per topic until the retention ended, and it counted against the limit.

**Fix:** From command version 4, `OffsetTable` evicts the oldest entries without offsets and members when it lacks memory. A listing of all groups
skips them, so they do not count against its limit either.

**Failed attempts:** None was built. Removing the entry at once would let a delayed reset on another coordinator restore the group.

**Cost:** An evicted entry no longer fences such a reset. No entry is evicted until all brokers are upgraded.

**Test:** `OffsetTombstoneTest.evictsOldestTombstonesFromFullShard` and `omitsTombstonesFromListingOfAllGroups` failed without the fix. The original
reproduction passes.
