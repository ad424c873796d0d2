# An idempotent KafkaJS producer that reconnects between sends is refused indefinitely after one failed send

**Status:** fixed. It was a regression of [the comparison of reused sequences](clients-kafkajs-sequence-reuse.md).

**Found by:** The model-run check of the fixes.

**Symptom:** One producer called `disconnect` and `connect` between sends, which keeps its id and sequences. A send to two partitions of one broker failed with `MESSAGE_TOO_LARGE`,
and its other batch was stored. Then 20 of 20 sends of new records failed with `UNKNOWN_SERVER_ERROR`, if retention had removed that batch or if each batch started with the same
record. On one connection, or without the failed send, all 20 were stored.

**Cause:** The comparison yields `POSSIBLE_COPY`. `SequenceReuseGuard.admitBatch` accepts that only with `followsFailedSend`, which is state of one connection. Each refusal rewinds
the sequence, so each new connection starts in the same state.

**Fix:** `FailedSends` keeps that state per broker, producer and range. Only the first batch after a failure follows it, and a response to a closed connection counts as no
failure. The leader remembers a batch that it refuses for a removed original, so that its retry on a new connection is refused too.

**Failed attempts:** None.

**Cost:** Up to 4 MiB per broker.

**Test:** In `KafkaJsSequenceReuseTest`, `storesSendOnNewConnectionAfterBatchOfFailedSendIsRemoved` and `storesSendOnNewConnectionThatSharesFirstRecordWithFailedSend` failed
without the fix. On real processes, 10 of 10 such sends failed before it, and none after it.
