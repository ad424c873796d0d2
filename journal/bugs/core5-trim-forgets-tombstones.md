# A trim cancelled the removal of later tombstones

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A tombstone was still stored after 103 s, against a bound of 50 s.

**Cause:** A range records only its oldest waiting tombstones, and the pass that removes them schedules the others. After a trim of the oldest, that pass was never due.

**Fix:** `CompactionState.has_later_tombstones` keeps that pass due while any compacted record remains.

**Failed attempts:** None.

**Cost:** One field, set from command version 4. One pass can run without removing anything.

**Test:** `CompactionProgressTest.removesLaterTombstoneAfterTrimOfEarlierOne` fails without the fix.
