# A record is stored twice after five refusals

**Status:** fixed

**Found by:** The model-run Kafka check.

**Symptom:** After five unknown outcomes, librdkafka renumbered a stored batch, and it was stored again.

**Cause:** Five refusals turned the comparison off until the next acknowledgement, also for batches that were stored after them.

**Fix:** `SequenceTracker` counts refusals against the producer's newest offset, and exempts only the batches up to it. See [the
invariants](../kafka-producer-epochs.md#invariants).

**Failed attempts:** Resetting the count at any other result was rejected: the batch can be stored through another connection.

**Cost:** None.

**Test:** `KafkaRenumberingTest.comparesBatchWithThoseStoredAfterFiveRefusals` failed without the fix. It counts the stored copies, after refusals for removed and for readable
records. The original reproduction no longer fits: it stops with a harness error, because its five new records are no longer refused. With equal timestamps, which restore the
refusals, it passes and stores each record once.
