# An offset fetch that crossed a handover skipped a recreated topic's records

**Status:** fixed.

**Found by:** the model-run check of the last fixes.

**Symptom:** A Java member with `auto.offset.reset=latest` got a recreated topic while its coordinator stopped, and skipped offsets 0 to 14. With 12 members that
fetched continuously, 9 fetches returned no offset in three drains, and none did without a drain.

**Cause:** `GroupCoordinator.fetchOffsets` marks recreated topics after the shard's read. A group that was released meanwhile is not active, so it marked none.

**Fix:** The fetch fails with `NOT_COORDINATOR` if its active group has been discarded.

**Cost:** One more retry for a fetch that crosses a handover.

**Test:** `FetchDuringHandoverTest` failed without the fix.
