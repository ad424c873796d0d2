# A replaced leader refused valid version 1 batches for good

**Status:** fixed

**Found by:** the model-run check of transactions.

**Symptom:** After a failover, librdkafka got `INVALID_TXN_STATE` from the former leader in up to half of its transactions.

**Cause:** The addition had reached the new leader, so the former one still had the previous transaction's number, and found it ended.

**Fix:** A number [ends with its marker](review-committed-transaction-admits-late-batch.md), so that leader now reads the register, and fails retryably.

**Test:** `LateBatchTest.formerLeaderRefusesBatchOfNextTransactionRetryably`.
