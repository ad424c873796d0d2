# librdkafka with `retries=1` fails every send after a failover

**Status:** fixed

**Found by:** The model-run check of the produce fixes.

**Symptom:** After one kill, thousands of sends to the killed leader's partitions failed with `NOT_ENOUGH_REPLICAS` on a healthy cluster.

**Cause:** The disconnect used up the batch's retry, so the new leader's resend request failed it, which left a gap in the sequence. Each later batch then got two
retriable errors before the sequence error, and failed before it could see that.

**Fix:** librdkafka does not count `NOT_LEADER_OR_FOLLOWER` as a retry (`rd_kafka_handle_Produce_error`). It now gets that error for a resend request, and for the extra
attempt before a sequence error. A real gap is therefore reported within one counted retry.

**Failed attempts:** Removing librdkafka's resend request was rejected, because it closes [the client's race](k03-renumbered-batch-stored-twice.md). Accepting a batch behind a
gap was rejected, because a late predecessor would be acknowledged without being stored.

**Cost:** A metadata request after a resend request. When real errors use up `retries`, librdkafka can still treat the gap as fatal, as on release 0.2.

**Test:** `KafkaRetryLimitTest` and `SequenceTrackerTest.reportsGapToLibrdkafkaAfterOneCountedRetry` failed without the fix. The original reproduction passes.
