# A graceful restart can still lose `acks=0` records of many wide producers

**Status:** open. It is probably a regression from 0.2.

**Found by:** the second model-run check of the memory fixes.

**Symptom:** With 56 Java producers (`acks=0`, records of 900 bytes, `batch.size=1024`), 3,000 ranges and three brokers of 512 MiB on a busy host, one
`cluster restart` lost 29,746 and then 198 of 840,000 records. Release 0.2 lost none in its one run. No control was run.

**Cause:** In the first run, brokers closed connections at the limits on waiting frames (`KafkaConnection.delayRequest`) and on connection buffers.
The second run logged nothing; its cause is unknown, and may be in the client.

**Fix:** None yet. Backpressure replaced the close for requests that merely exceed `request.memory.bytes`, but not at these two limits.

**Failed attempts:** None for the remaining cases.

**Cost:** None.

**Test:** `RequestBackpressureTest.storesLargeUnacknowledgedBatchesOfManyDelayedProducers` shows the loss at the limit on waiting frames, and is marked as expected to fail.
