# A range that reached the dirty ratio through a trim was not compacted

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** After a trim or retention had removed the clean segment, the dirty one waited for the next seal, config change or shard election.

**Cause:** Only those events made the shard's leader check a range.

**Fix:** A trim and retention do too. The check is local to the leader, so the replicated state is unchanged.

**Failed attempts:** None.

**Cost:** None.

**Test:** `CompactionProgressTest.compactsOnceDeletionOfCleanSegmentRaisesDirtyRatio` failed without the fix and passes with it. The original reproduction
passes.
