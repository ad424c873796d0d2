# A late version 1 batch joined a later transaction in a recreated topic

**Status:** fixed

**Found by:** seed 3213 of `bin/simulate --combined`, at commit 469efa50.

**Symptom:** A producer got `OUT_OF_ORDER_SEQUENCE_NUMBER`. The wrong guess was a shard recovery, which the run reached 20 s later: a violation is printed only at the end of its round.

**Cause:** A trace of the range's batches showed it. The producer had committed sequence 0, sent sequence 1 in its next transaction, and the topic was recreated. A delayed copy of sequence 0 then arrived.
Only a stored sequence identifies the copy of a committed batch, and the new range had none. So it stored the copy in the open transaction, and refused sequence 2. Without a batch between the two, nothing fails, and the old record commits again.

**Fix:** In a recreated topic, a range that does not know the producer requires the proof that follows an abort: the connection repeats the batch, or has carried the addition. The first transaction of an epoch needs none.

**Cost:** One retry with the client's backoff for a version 1 producer's first batch in each partition of a recreated topic, and again after an idle hour.

**Remains:** A late copy from the *same* transaction can still leave a gap in the new topic. That transaction has lost records to the deletion, and fails with the sequence error.

**Test:** `LateBatchTest.committedBatchDoesNotJoinNextTransactionInRecreatedTopic`.
