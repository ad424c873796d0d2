# A split by cluster size skipped the memory check

**Status:** fixed.

**Found by:** the model-run design review, by reading.

**Symptom:** In the simulator, the 136th broker made a shard split while one of its voters was at `state.bytes`.

**Cause:** Splits by size and by command each checked the voters' memory on their own, and the third reason did not.

**Fix:** `ShardReplica.proposeSplit`, through which every split goes, asks `checkSplitAllowed`.

**Test:** `ShardSplitTest.splitsByItselfWhenClusterOutgrowsShardCount` failed without the fix.
