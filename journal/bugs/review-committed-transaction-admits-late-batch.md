# A late batch opened a transaction that had committed

**Status:** fixed

**Found by:** the model-run design review.

**Symptom:** A version 2 batch became visible 30 s after its transaction had committed and its producer was fenced. A version 1 batch without AddPartitionsToTxn did the same for 1 s.
A fenced producer's batch was acknowledged in a range that its successor had not written.

**Cause:** A range refused only the numbers that it remembered. It opened any other without asking the register, or in version 1 from a number up to 1 s old.

**Fix:** In both versions, only a read that starts after the batch's arrival opens a transaction in a range. The ranges of a data loop share that read. The timer and the cache of 4,096 numbers are gone.
A replaced leader therefore no longer refuses a valid version 1 batch for its old number.

**Rejected:** A read in parallel with the append. A new leader could not tell that the check had not finished, and would commit the batch. Trusting the last read for some time only narrows the window.

**Cost:** A register read in series with each transaction's first batches. While two of an id's shards are down, it can write no further range.
The read is expensive: a transaction over 4 partitions adds up to 12 shard reads to its 3 commands. `dev/transaction-benchmark` alternated both versions, with brokers and clients on four cores that other work also used.

| Transactions per second | Before | After |
|---|---|---|
| 32 producers, after 10 s, with mostly uncompiled code | 380, 358, 386 | 190, 118, 126 |
| 1 producer, 25 s into the same runs | 218, 169, 178 | 69, 64, 51 |
| 32 producers, after 52 s (one run) | 1,052 | 739 |
| 1 producer, after 71 s (the same run) | 134 | 170 |

No idle host has measured it. The coordinator's [read lease](../transaction-read-leases.md) now replaces most of these reads.

**Tests:** `LateBatchTest.refusesVersion2BatchOfCommittedTransactionInRangeThatItHasNotWritten`, `refusesBatchOfFencedProducerInRangeThatItsSuccessorHasNotWritten` and `refusesBatchRightAfterTransactionThatAddedRangeWithoutWritingIt`.
