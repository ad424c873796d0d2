# A status request during a decommission loses `acks=0` batches

**Status:** fixed before its release

**Found by:** the model-run check of the [reset of these connections](acks0-write-after-exit-lost.md).

**Symptom:** With a round trip of 100 ms and a client that polled the broker's status, KafkaJS with `acks=0` lost a request at each decommission.

**Cause:** One status request ended the connection's output, and the next reset it. Only the command's own requests are 500 ms apart, so the reset could precede a request that crossed the close.

**Fix:** A connection that its producer has not closed counts as a backlog for 2 s after the start of its close.

**Test:** `storesCrossingBatchWithoutAcknowledgementsDespiteFrequentStatusRequests` in `KafkaDisconnectTest` failed without the fix.
