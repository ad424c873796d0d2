# After a failed KafkaJS send, a new record that differs only in its timestamp is acknowledged and not stored

**Status in 0.3:** fixed if the new send goes to the broker that failed the first. Otherwise it cannot be told from a retry.

**Status in 0.4:** Shared with Kafka (L7 of [the known losses](../known-losses.md)).

**Found by:** The model-run check of the fixes.

**Symptom:** An idempotent producer sent `on` with an oversized record for another partition of that broker. The send failed, and `on` was stored at offset 1. Another producer
stored `off` at 2. The first then sent `on` with a later timestamp, and was acknowledged with offset 1. The log ended with `off`. Without the failed send, all three were stored.

**Cause:** KafkaJS gives the failed send's sequence to the next one. `SequenceReuseGuard.reviseSequenceStatus` acknowledges an equal batch before it checks `failedSendOffset`, and
the comparison omits timestamps, which KafkaJS renews for each attempt unless the application sets them.

**Fix:** `FailedSends` keeps the digest of each failed send's batch until its producer's next batch, on any connection. If that one has the same records, and the stored
batch no longer ends the range, the leader refuses it with an unknown outcome, because it may be the retry after [an ignored error](sequence2-ignored-error-stored-twice.md).
It stores the next repetition. While the stored batch ends the range, it is the new send's only copy, with the earlier timestamps.

**Failed attempts:** Refusing every repetition was rejected without a build: each refusal rewinds the sequence, so a producer with constant records would never continue.

**Cost:** One more failed send. `ForwardAppend` has one more field, which earlier leaders ignore. If KafkaJS ignores both errors, as after two timeouts, its retry is stored twice.
An equal send is still acknowledged with the old offset if the first failed inside the client, by exhausted retries, or if the producer has changed brokers since.

**Test:** `KafkaJsSequenceReuseTest.storesOrRefusesRecordsOfFailedSendAfterOtherProducerAppends` failed without the fix. `refusesFirstRepetitionOfFailedSendAndStoresSecond` covers
forwarding and reconnects. On real processes, KafkaJS got the old offset before the fix, and now gets an error and then a new offset.
