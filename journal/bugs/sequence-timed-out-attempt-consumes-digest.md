# One paused leader stores concurrent idempotent KafkaJS sends twice

**Status:** fixed. It was a gap in [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md).

**Found by:** The model-run check of the fixes.

**Symptom:** With default settings and two concurrent sends, a pause of 130 s stored a record twice, and no send failed. With a `requestTimeout` of 2 s and four sends, 20 s did
that to 6 of 6 producers.

**Cause:** KafkaJS keeps its connection after a timeout, so the attempts A1, B1, A2, B2, A3 wait in one socket with the same sequence. B1 displaced A1, and the refusal of A2 removed
A's digest. The client had given up A2 and ignored that refusal, so A3 was stored as new.

**Fix:** A refusal no longer removes the digest, which lasts its 10 minutes. For the same reason, a refused batch that is newer than the stored ones gets a digest. Its next
attempt would otherwise count as the send after a failed one, and be stored although the original may only have been removed.

**Failed attempts:** Rejected on reading the client: removing the digest once the client has seen the refusal. No later request shows that, because another send can be acknowledged
between an ignored refusal and the retry.

**Cost:** For 10 minutes after a displacement, every new send whose batch equals one of the two fails with `UNKNOWN_SERVER_ERROR`, where one failed before. That affects a producer
with few distinct batches, and an application that repeats the failed send. Batches with other records are stored.

**Test:** `KafkaJsSequenceReuseTest.storesTimedOutAttemptsOfConcurrentSendsOnce` and `refusesEveryRetryOfRemovedBatch` failed without the fix. Both original reproductions store
nothing twice.
