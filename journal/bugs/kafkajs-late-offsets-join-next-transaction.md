# KafkaJS's late offsets could join its next transaction

**Status:** fixed for KafkaJS

**Found by:** reading.

**Symptom:** A TxnOffsetCommit that was delayed on the way to a former gateway replaced the offsets of the next transaction.

**Cause:** The broker repeated the request for KafkaJS if its connection was open, but KafkaJS keeps a connection after a timeout.

**Fix:** KafkaJS sends AddOffsetsToTxn on the same connection, so the broker repeats the request only if that connection has added to the open transaction. [Its late batches](history-librdkafka-late-batch-joins-next-transaction.md) follow the same evidence.

**A regression:** The first version took the broker's repetition from every client but KafkaJS. An independent model-run check found that kafka-python 2.3 then hangs, because it survives no error of this request.
It, and sarama without a handshake, keep the repetition unless their connection has last added to an earlier transaction (`asksKafkaPythonForNoRepetitionOfOffsets`).
On a connection without additions, their late copy equals the first request after a change of gateways, so `lateOffsetsWithoutHandshakeOrAdditionDoNotJoinNextTransaction` is expected to fail.

**Another:** `sendOffsets` failed whenever the gateway changed between its two requests, 13 times in one rolling restart. KafkaJS does repeat this request after `UNKNOWN_TOPIC_OR_PARTITION`, so it now gets that.

**Cost:** One retry of `sendOffsets` at such a change. A late InitProducerId can still fence KafkaJS's next producer, which stores nothing wrong.

**Test:** `LateVersion1RequestTest.lateOffsetsOnOpenConnectionToFormerGatewayDoNotJoinNextTransaction`.
