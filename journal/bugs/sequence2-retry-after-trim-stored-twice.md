# An idempotent KafkaJS retry is stored twice if its original was trimmed and another send took its sequence

**Status in 0.3:** fixed, unless the leader changes between the original and its removal.

**Status in 0.4:** Shared with Kafka (W8 of [the known losses](../known-losses.md)).

**Found by:** The model-run check of the fixes.

**Symptom:** With default client settings, a proxy delayed the responses to the concurrent sends A, B and C for 31 s. A was stored at offset 1, consumed and trimmed. C failed with
`UNKNOWN_SERVER_ERROR`, B was stored at 2, and A's retry at 3, in 6 of 6 topics. Without the trim, A was stored once in 9 of 9. By the code, a short retention has the same effect.

**Cause:** `ReusedSequenceComparison.updateOutcome` cannot compute the digest of a removed batch. C's refusal sets `followsFailedSend`, so `SequenceReuseGuard.admitBatch` stores B
without remembering A. A's retry then has the next sequence and a new timestamp, and matches no remembered batch.

**Fix:** The leader keeps the digests of the last five batches that it has committed for each such producer, and uses them for removed batches.

**Failed attempts:** None.

**Cost:** Each idempotent KafkaJS batch is hashed, and decompressed for that; a forwarded one on both brokers. Throughput was not measured. The digests take up to 4 MiB per loop.

**Test:** `KafkaJsSequenceReuseTest.refusesRetryOfRemovedBatchAfterOtherSendTakesItsSequence` failed without the fix. The original reproduction was not repeated.
