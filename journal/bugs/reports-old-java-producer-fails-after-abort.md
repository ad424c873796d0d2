# Java producers before 2.0 failed after an abort with offsets

**Status:** fixed

**Found by:** the model-run check of reported client problems.

**Symptom:** The next `sendOffsetsToTransaction` failed for good with "The coordinator is loading".

**Cause:** These clients do not retry `COORDINATOR_LOAD_IN_PROGRESS` for TxnOffsetCommit, with which the broker asks for a repetition.

**Fix:** Versions 0 and 1 get `COORDINATOR_NOT_AVAILABLE` instead, as on Kafka, unless the client may be sarama, which would repeat the request on a new connection.

**Test:** `LateVersion1RequestTest.asksOldestJavaProducerForRepetitionByErrorThatItRetries`.
