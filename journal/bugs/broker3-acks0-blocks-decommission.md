# A sarama producer with acks=0 blocked a decommission

**Status:** fixed

**Found by:** the model-run check of the broker command fixes.

**Symptom:** `broker decommission` printed `Kafka batches with acks=0 to forward` for as long as the producer ran. Release 0.2 was not affected.

**Cause:** The fix of K4 only ends the broker's output, and waits while requests arrive. With `acks=0`, sarama reads nothing, so it missed the end of
the stream and kept sending to its former leader.

**Fix:** The broker closes such a connection once the decommission has observed 40 s of reading, the limit of a graceful stop. Time under backpressure
does not count, so a backlog in the socket buffers is read first. The removal still waits until every request that was read is stored.

**Failed attempts:** A plain timeout was rejected, because it would discard a backlog during a stall.

**Cost:** Such a decommission takes 40 s, and more under backpressure. The producer loses what it writes between the close and the arrival of
[the reset](acks0-write-after-exit-lost.md). Only a write error makes it leave, so no broker can avoid that.

**Test:** `KafkaForwardingTest.completesDecommissionWhileProducerIgnoresEndOfStream` failed without the fix. The original reproduction passes.
`KafkaForwardingTest.storesLastBatchOfProducerThatIgnoresEndOfStream` shows the loss at the close, and is expected to fail: only a failed write tells such a producer of it.
