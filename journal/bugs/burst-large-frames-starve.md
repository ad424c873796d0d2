# Medium Kafka frames starve the larger frames of their principal

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** With TLS and one principal, 300 librdkafka producers saturated a leader with batches of 200 kB. Records of 400 and 900 kB with `acks=all` timed out after 20 and 40 s.

**Cause:** A regression of the [reservations for medium frames](recheck-medium-acks0-burst-loses-records.md). `FrameMemory` skipped a frame whose principal was at its limit, and
then granted that principal's later, smaller frames, which took all memory that became free.

**Fix:** Once a frame does not fit its principal's limit, that principal's later frames wait too. Other principals and the two pools still overtake it.

**Failed attempts:** None.

**Cost:** A medium frame that does not fit a pool waits for its principal's earlier large ones.

**Test:** `FrameGateTest.admitsLargeFrameWhileItsPrincipalKeepsSendingMediumFrames` failed without the fix. In one rerun of the first case, those records had a median latency of 360 ms, and none failed.
