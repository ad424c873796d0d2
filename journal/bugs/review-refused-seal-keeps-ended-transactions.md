# A refused seal never dropped its ended transactions

**Status:** fixed.

**Found by:** a model-run review of the design, and then shown on real brokers.

**Symptom:** On a shard at its limit of producer state, a range in which 200 transactional ids had committed took no append for over 840 s after its seal. With idempotent producers it resumed once they were evicted.

**Cause:** The shard counts closed transaction entries as producer state. A proposal encoded them once, and shrank a refused seal only by its idle producers.

**Fix:** A refused seal also drops the closed entries that are older than the retention of producers at a limit: 10 minutes, or `producer.state.expiry` if that is less. An idle range and a half-full table already drop them by then.

**Cost:** On a full shard, a batch that arrives more than 10 minutes after its transaction's marker is no longer recognized as late, where the limit was an hour.

**Test:** `EndedTransactionMemoryTest.refusedSealDropsClosedTransactionsAfterMinimumRetention` failed without the fix.
