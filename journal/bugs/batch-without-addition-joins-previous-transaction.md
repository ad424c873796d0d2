# A version 1 batch without AddPartitionsToTxn joins the previous transaction

**Status:** open in a range that the previous transaction has written

**Found by:** the model-run review of transactions in ranges.

**Symptom:** A client that omits the addition can get the previous transaction's commit for a record that it then aborts. No tested client omits it.

**Cause:** Between the commit and its marker, the leader's inputs are the same as for a further batch of the open transaction. Only the addition, the coordinator's notice or a read tells them apart. The notice leaves with the commit's response, so the window is long only if it is lost.

**Fix:** [Opening a range now needs a read](review-committed-transaction-admits-late-batch.md), which closes the window of 1 s in ranges that the previous transaction had only added.

**Failed attempt:** A check of the id before every version 1 batch closes the rest (the commit "Try a check of the id before every version 1 batch", which the next one removes). Only batches within 200 ms of an addition find the coordinator's [lease](../transaction-read-leases.md), and the others read three shards.
Transactions of 20 flushes to 4 partitions, from 32 Java 3.9.1 producers on a busy host, fell from 99, 69 and 70 per second to 56, 46 and 44, and took 1.7 to 2 times the brokers' CPU. One producer fell from 15, 21 and 18 to 17, 12 and 10.
Every correct client would pay that, on the shards that also serve all topics, so it was rejected.

**Not built:** Answering EndTxn only after all ranges have its notice needs their addresses in the register, and lets an unavailable range block the commit's response.

**Test:** `LateBatchTest.refusesBatchWithoutAdditionBeforeMarkerOfPreviousTransaction` is expected to fail.
