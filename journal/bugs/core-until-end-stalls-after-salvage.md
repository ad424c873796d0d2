# `consume --until-end` failed on a range whose last records were lost

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** After the salvage of a sealed segment that lacked its last records, the command printed all others and exited with 75. A native group kept a lag (DUR-3, CLI-7, GRP-2).

**Cause:** Both derived their position from the last record, and the offsets after it were in an empty batch.

**Fix:** `Consumer.pollWithGaps` reports the empty batches that a poll crosses. The command ends at them, and a group member commits their end.

**Failed attempts:** None.

**Cost:** One more public method of `Consumer`.

**Test:** `UncleanSealClientsTest.reachesEndOfRangeWhoseLastRecordsAreLost` fails without the fix.
