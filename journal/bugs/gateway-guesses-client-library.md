# The gateway's guess at a library loses acknowledged records

**Status:** fixed, except for the cases below. **Found by:** two model-run checks of clients.

**Symptom:** After a gateway's pause, idempotent Java 2.3 had one record fail and the next acknowledged but not stored. Idempotent kafka-python 2.3 lost the record after a send that had exhausted its retries.

**Cause:** One flag, from the request versions, decided three things: whether to compare a repeated sequence, whether to ignore timestamps, and whether to skip a missing sequence after 300 ms.
Java 2.3 has the versions of KafkaJS, so the broker skipped a batch that was in flight, refused it, and took the record that reused its sequence for a retry. kafka-python 2.3 has other versions, so nothing was compared.

**Fix:** Every gateway client's repeated sequence is compared, with its timestamps. The two concessions to KafkaJS need a batch that it can have written: its source has the constant 0 as the leader epoch, and Java's -1.

| Rejected | Why |
|---|---|
| Telling Java by its ApiVersions request on every connection | KafkaJS repeats that request after a timeout, and would then be taken for Java. |
| A checksum for each retained batch in the producer state | It also decides if the original is removed, but adds 20 bytes per producer to every seal and checkpoint. Not built. |
| Refusing every retry whose original is removed | It fails valid retries of aiokafka and Java after a trim, which 0.4 acknowledged. |

The first version also compared the batches of sarama, which renews timestamps in a retry. The model-run check of clients then had `UNKNOWN_SERVER_ERROR` for stored records after 4 of 6 kills.
Its batches have no maximum timestamp, which now exempts them. A release of sarama that writes the field, with a `Version` below 2.1 and no timestamps from the application, would still get the error.

**Remains:** kafka-python 2.2 writes the bytes of KafkaJS, so it shares [the equal send](../gateway-produce.md#what-no-broker-can-prevent). A reused sequence counts as a retry if its original was removed before a leader change, and the application sets timestamps that do not rise.

**Cost:** The idempotent batches of aiokafka, kafka-python 2.3 and old Java are now decompressed and hashed, like those of KafkaJS. That was not timed. `ForwardAppend` has one more field.

**Test:** Twelve of the 20 cases of `GatewaySequenceTest` failed without the fix. `GatewayProduceTest` now builds its batches with the leader epoch of KafkaJS.
