# One wrong clock stopped the removal of a range's tombstones

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** After a pass with one clock a year ahead and another voter down, no tombstone was removed, also once the clock was corrected.

**Cause:** The pass's time is an upper bound of the voters' clocks, like a seal time, but [only seal times](core-wrong-clock-stops-retention.md) were corrected later.

**Fix:** `SealTimes` also tracks and lowers `tombstone_millis`.

**Failed attempts:** None.

**Cost:** The retention of such tombstones counts from the correction.

**Test:** `CompactionProgressTest.removesTombstoneWhosePassHadWrongClock` fails without the fix.
