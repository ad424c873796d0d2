# An idempotent KafkaJS retry is stored twice if its original was trimmed and another send took its sequence

**Status:** open. It is a gap in [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md), and loses no record. Before that, the retry was stored twice without a
trim too.

**Found by:** The model-run check of the fixes.

**Symptom:** With default client settings, a proxy delayed the responses to the concurrent sends A, B and C for 31 s. A was stored at offset 1, consumed and trimmed. C failed with
`UNKNOWN_SERVER_ERROR`, B was stored at 2, and A's retry at 3, in 6 of 6 topics. Without the trim, A was stored once in 9 of 9. By the code, a short retention has the same effect.

**Cause:** `ReusedSequenceComparison.updateOutcome` cannot compute the digest of a removed batch. C's refusal sets `followsFailedSend`, so `SequenceReuseGuard.admitBatch` stores B
without remembering A. A's retry then has the next sequence and a new timestamp, and matches no remembered batch.

**Fix:** None was built. A fix would compute the digest of each KafkaJS batch when it is appended, and keep it for the producer's retained batches. That hashes, and may decompress,
every such batch. To survive a leader change, the digests would have to be in the producer state, which changes the snapshot. Refusing B instead would leave the producer stuck.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaJsSequenceReuseTest.refusesRetryOfRemovedBatchAfterOtherSendTakesItsSequence` is expected to fail.
