# After a failed KafkaJS send, a new record that differs only in its timestamp is acknowledged and not stored

**Status:** open. It predates [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md), and needs no fault.

**Found by:** The model-run check of the fixes.

**Symptom:** An idempotent producer sent `on` with an oversized record for another partition of that broker. The send failed, and `on` was stored at offset 1. Another producer
stored `off` at 2. The first then sent `on` with a later timestamp, and was acknowledged with offset 1. The log ended with `off`. Without the failed send, all three were stored.

**Cause:** KafkaJS gives the failed send's sequence to the next one. `SequenceReuseGuard.reviseSequenceStatus` acknowledges an equal batch before it checks `failedSendOffset`, and
the comparison omits timestamps, which KafkaJS renews for each attempt unless the application sets them.

**Fix:** None was built. A fix would have to store or refuse an equal batch whose original is at `failedSendOffset`, at least if the range has later records. Storing it duplicates the
retry after [an ignored error](sequence2-ignored-error-stored-twice.md), so only a refusal with an unknown outcome is safe.
`failedSendOffset` would also have to outlive its connection. After a lost response, a new send of equal records cannot be told from a retry at all.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaJsSequenceReuseTest.storesOrRefusesRecordsOfFailedSendAfterOtherProducerAppends` is expected to fail.
