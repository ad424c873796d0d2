# A leader that loses its followers drops the `acks=0` batches in flight

**Status:** fixed. A forwarded batch whose leader never responds has [its own entry](acks0-forwarded-batch-dropped.md).

**Found by:** the second model-run check of the memory fixes, as [445 missing records](recheck-large-acks0-restart-loses-records.md) under overload.

**Symptom:** With two of three brokers paused for 3 s, two Java producers lost 128 of 12,000 records. In the overloaded run, two leaders had closed their link to a follower.

**Cause:** A leader without a quorum fails its uncommitted batches with an unknown outcome, because a recovery may seal the segment with them. `RetryQueue` did not retry
those without a producer id. It only ended its output, which producers do not report as an error.

**Fix:** The leader reports the epoch and offset of such a batch, also to a forwarding broker. `RetryQueue` reads the segment's seal from the shard, and then completes the batch or
sends it again, in order. KafkaJS, kafka-python and aiokafka get the same exact result without idempotence.

**Failed attempts:** A plain retry was rejected, because it can store the batch twice. An overload run with 60 producers lost nothing after the fix, but had no control, so the
cause of the 445 records is inferred from their logs.

**Cost:** One shard read per 200 ms for each such range until its seal. Both messages of `FORWARD_APPEND` have one more field.

**Test:** `KafkaForwardingTest.storesUncommittedBatchesWithoutAcknowledgementsOnce` failed without the fix. The run with paused brokers lost and repeated nothing, twice.
