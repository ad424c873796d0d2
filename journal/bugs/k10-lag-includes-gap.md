# K10: a group's lag includes the gap of an unclean seal

**Status:** fixed

**Found by:** the project's own test runs.

**Symptom:** A group that had not passed an unclean seal had a lag of over 1,000,000,000.

**Cause:** The lag was the difference of two offsets.

**Fix:** A `SegmentPage` lists the range's gaps, and `LagReader` subtracts them. It asks only if the range's end offset is large enough for a gap.

**Failed attempts:** None.

**Cost:** One shard read for each such range that the group has not consumed to its end. Kafka's tools subtract offsets themselves, and still include the gap.

**Test:** Three cases of `PositionAfterUncleanSealTest.excludesGapFromLag` failed without the fix.
