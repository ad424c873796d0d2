# Java producers before 2.0 failed after an abort with offsets

**Status:** fixed

**Found by:** the model-run check of reported client problems.

**Symptom:** The next `sendOffsetsToTransaction` failed for good with "The coordinator is loading".

**Cause:** These clients do not retry `COORDINATOR_LOAD_IN_PROGRESS` for TxnOffsetCommit, with which the broker asks for a repetition.

**Fix:** Versions 0 and 1 of a client without a software name get `UNKNOWN_TOPIC_OR_PARTITION` instead, which they repeat on the same connection.

**Failed attempt:** `COORDINATOR_NOT_AVAILABLE`, which Kafka substitutes. sarama reconnects after it, and aiokafka looks the coordinator up again, which an independent model-run check showed to be fatal in a rolling restart.

The check still stops 0 or 1 of 12 aiokafka producers, by an assertion in the client, as it stops 0 to 2 without these changes (four runs each).

**Test:** `LateVersion1RequestTest.asksOldestJavaProducerForRepetitionByErrorThatItRetries`.
