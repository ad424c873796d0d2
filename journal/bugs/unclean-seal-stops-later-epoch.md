# An unclean seal ends a librdkafka producer that has had a timeout

**Status:** fixed

**Found by:** the model-run check of the [first fix](unclean-seal-stops-librdkafka-producer.md).

**Symptom:** An idempotent producer with one earlier delivery timeout still ended with a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER` after `seal-unclean`. Without the timeout, it continued.

**Cause:** A timeout raises the epoch. Batches of later epochs pass through `EpochGuard`, whose listener did not delegate `reviseSequenceStatus`.

**Fix:** It delegates that method.

**Test:** `KafkaUncleanSealTest` with epoch 1 failed without the fix.
