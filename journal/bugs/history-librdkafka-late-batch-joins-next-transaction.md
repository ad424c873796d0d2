# A late batch of an aborted version 1 transaction committed with the next one

**Status:** fixed

**Found by:** the model-run check of client histories, with librdkafka 2.0.2 and a network outage of 6 s.

**Symptom:** `read_committed` got an aborted record, and not the committed one that followed. Every call had succeeded.

**Cause:** librdkafka's abort drops a batch that awaits its retry, and gives its sequence to the next record in the same epoch. The leader gave any batch the number of the last addition,
and took an equal sequence for a retry. The model had assumed that such a client bumps its epoch, and KafkaJS was documented as the only exception.

**Fix:** Two rules. After an abort, a connection must repeat a batch or carry an addition before its batches count. A repeated sequence is compared with the stored records, and a difference aborts the transaction.

| Option | Result |
|---|---|
| Only the comparison | A job that repeats its aborted records sends an equal first batch. A second late batch then has the next sequence, and nothing to be compared with. Each late batch would also fence its producer. |
| Only the repetition | KafkaJS, and librdkafka with `socket.max.fails` other than 1, retry on the same connection, so two late attempts look like a repetition. |
| Refuse a batch whose connection is closed | The close can arrive after the batch, as it does in the reproduction. |
| A new epoch after each abort | Version 1 has no response that carries one, so each abort would fail the next transaction. |
| Digests in the producer state | Every replica would hash every batch. Reading the stored batch costs only retries, and also works on a new leader. |

**Remains:** two histories are equal if a client keeps its connection after timeouts. In both, the leader gets batches A, B, A, B, A after an abort and an addition. In one they are attempts of the open transaction.
In the other the first four are of the aborted one, and the open one has sent only a batch equal to A. That needs several batches in flight, which KafkaJS never has, and librdkafka with `socket.max.fails` other than 1.

**Cost:** After an abort, one retry with the client's backoff per partition and connection. A retry reads its original, and aborts the transaction if that is trimmed.

**Tests:** `LateBatchTest`. `RandomTransactionTest`'s producers now give up batches without a new epoch, and so does the model's client.
The simulated clients had closed their connection after `NOT_ENOUGH_REPLICAS`, which no real one does, and so never repeated a batch.
