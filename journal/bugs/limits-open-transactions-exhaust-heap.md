# Wide open transactions exhausted the heap

**Status:** fixed

**Found by:** the model-run check of limits.

**Symptom:** 120 idle transactions of 1,000 partitions ended brokers of 128 MiB with `OutOfMemoryError`, or stalled another topic's transactions for 40 to 120 s.

**Cause:** Each pair of range and transaction polled its register, and repeated a hint, by itself. Up to 16,384 reads were pending, which EndTxn shared, and the memory tree counted none of it. A search for the end started up to 64 more reads per range.

**Fix:** A data loop has one `OutcomeWatch` per transaction, with one hint and at most one running read. At most 1,024 of those run per loop, and 4,096 batches await a register.
Pairs and watches count toward `state.bytes`, at which a loop opens no more than 4,096 pairs. The periodic work skips a range whose transactions only wait.

| 10 idle transactions in the simulator, on 8 data loops | 10 ranges | 100 ranges |
|---|---|---|
| Shard reads in 20 s, before | Not recorded | 5,949 |
| The same, after | 360 | 480 |
| Accounted bytes, after | 62,720 | 360,960 |

The reproduction then lost no broker, and the other topic's transactions took under 1 s. The bytes per pair are computed from the objects, and were not measured in a heap.

**Cost:** The coordinator no longer knows a transaction's ranges, so [DescribeTransactions asks the leaders](transaction-listing-omits-open-transaction.md).

**Test:** `OpenTransactionTest.idleTransactionsReadTheirRegistersOncePerLoop`.
