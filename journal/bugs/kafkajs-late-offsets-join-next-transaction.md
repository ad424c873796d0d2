# KafkaJS's late offsets could join its next transaction

**Status:** fixed

**Found by:** reading.

**Symptom:** A TxnOffsetCommit that was delayed on the way to a former gateway replaced the offsets of the next transaction.

**Cause:** The broker repeated the request for KafkaJS if its connection was open, but KafkaJS keeps a connection after a timeout.

**Fix:** KafkaJS sends AddOffsetsToTxn on the same connection, so the broker repeats the request only if that connection has added to the open transaction. [Its late batches](history-librdkafka-late-batch-joins-next-transaction.md) follow the same evidence.

**Cost:** `sendOffsets` fails if the gateway changes between its two requests. A late InitProducerId can still fence KafkaJS's next producer, which stores nothing wrong.

**Test:** `LateVersion1RequestTest.lateOffsetsOnOpenConnectionToFormerGatewayDoNotJoinNextTransaction`.
