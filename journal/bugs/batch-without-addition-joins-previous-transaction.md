# A version 1 batch without AddPartitionsToTxn joins the previous transaction

**Status:** open in a range that the previous transaction has written

**Found by:** the model-run review of transactions in ranges.

**Symptom:** A client that omits the addition can get the previous transaction's commit for a record that it then aborts. No tested client omits it.

**Cause:** Between the commit and its marker, the leader's inputs are the same as for a further batch of the open transaction. Only the addition, the coordinator's notice or a read tells them apart. The notice leaves with the commit's response, so the window is long only if it is lost.

**Fix:** [Opening a range now needs a read](review-committed-transaction-admits-late-batch.md), which closes the window of 1 s in ranges that the previous transaction had only added.

**Not built:** A read before every version 1 batch would close the rest. One read per transaction already cost 30 to 70% of the rate of small transactions, and this would put every batch of every librdkafka and Java 3 producer through the control loops of three shards.
Answering EndTxn only after all ranges have its notice needs their addresses in the register, and lets an unavailable range block the commit's response.

**Test:** `LateBatchTest.refusesBatchWithoutAdditionBeforeMarkerOfPreviousTransaction` is expected to fail.
