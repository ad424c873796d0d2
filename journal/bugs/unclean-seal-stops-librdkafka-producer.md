# An unclean seal ends an idempotent librdkafka producer

**Status:** fixed

**Found by:** the model-run checks of 0.3, as a lead that was then reproduced on real processes.

**Symptom:** After `seal-unclean` had lost a producer's last batch, its next send ended it with a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause:** The range knew the producer's earlier batches, so the next one followed a gap. librdkafka starts no new epoch for that error.

**Fix:** The leader accepts a resent batch of librdkafka after a gap if the producer's newest stored batch precedes the offset gap of an unclean seal.

**Failed attempts:** Accepting every resent gap was rejected: a late predecessor would then be acknowledged as a duplicate without being stored.

**Cost:** The producer does not learn of the loss that the operator accepted.

**Test:** `KafkaUncleanSealTest` failed without the fix. So did the real producer, which continues with it.
