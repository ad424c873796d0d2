# librdkafka's abort was fatal right after a reconnection

**Status:** fixed

**Found by:** the model-run check of transactions, after a rolling restart.

**Symptom:** 8 of 10 producers that aborted within 0.5 s of their first record ended with `INVALID_TXN_STATE`.

**Cause:** The first addition on a new connection has no effect until it is repeated. librdkafka aborted during its backoff, and the register took that for a second end of the previous, committed transaction.

**Fix:** If an addition since the connection's last EndTxn is refused or unanswered, an abort ends the current number. A first version needed the refusal, and left 2 of 10 aborts fatal.
Such an abort can itself be late, and would then end the next transaction. A repeated abort therefore also uses up the current number, and every version 1 abort marks its number as begun.

**Rejected:** Answering any abort after a commit with success. It would tell a client that gave up waiting for its commit that nothing was committed. So an abort that arrives on yet another connection than the refused addition still fails, as on Kafka.

**Tests:** `LateVersion1RequestTest.abortsTransactionWhoseOnlyAdditionWasRefused` and `lateAbortAfterRefusedAdditionLeavesNextTransactionOpen`.
