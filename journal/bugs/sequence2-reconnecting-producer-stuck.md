# An idempotent KafkaJS producer that reconnects between sends is refused indefinitely after one failed send

**Status:** open. It is a regression of [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md), needs no fault, and neither loses nor duplicates a record.
Without the comparison, the first of these sends was acknowledged and lost, which is worse.

**Found by:** The model-run check of the fixes.

**Symptom:** One producer called `disconnect` and `connect` between sends, which keeps its id and sequences. A send to two partitions of one broker failed with `MESSAGE_TOO_LARGE`,
and its other batch was stored. Then 20 of 20 sends of new records failed with `UNKNOWN_SERVER_ERROR`, if retention had removed that batch or if each batch started with the same
record. On one connection, or without the failed send, all 20 were stored.

**Cause:** The comparison yields `POSSIBLE_COPY`. `SequenceReuseGuard.admitBatch` accepts that only with `followsFailedSend`, which is state of one connection. Each refusal rewinds
the sequence, so each new connection starts in the same state.

**Fix:** None was built. A fix would keep the last refusal per producer and range at the leader, and admit a later batch that is newer and has another digest. A later timestamp
alone does not suffice, because a retry has one too. That rule would extend [the duplicate after a trim](sequence2-retry-after-trim-stored-twice.md) to other connections, so
it needs the digests of removed batches as well.

**Failed attempts:** None.

**Cost:** None.

**Test:** In `KafkaJsSequenceReuseTest`, `storesSendOnNewConnectionAfterBatchOfFailedSendIsRemoved` and `storesSendOnNewConnectionThatSharesFirstRecordWithFailedSend` are
expected to fail.
