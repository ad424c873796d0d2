# A trim that was refused was applied later

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** A trim to 150 of a range with 100 records got `OFFSET_OUT_OF_RANGE` through a retry. The first copy ran when its paused broker resumed, and deleted 150 of the 200 records that the range then had.

**Cause:** Each attempt compared the offset with the commit offset when it was executed.

**Fix:** A native trim is checked first, and submitted only if its [sender still waits](core-trim-to-end-applied-twice.md). For Kafka, the [fence](storage-trim-to-end-applied-twice.md) also records trims that are then refused.

**Failed attempts:** None.

**Cost:** As for a trim to the end.

**Test:** `LateTopicChangeTest.keepsRecordsAppendedAfterNativeTrim` and `keepsRecordsAppendedAfterKafkaTrim`, with offset 15. Both failed without the fix. The original reproduction now passes.
