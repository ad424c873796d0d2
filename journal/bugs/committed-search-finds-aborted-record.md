# A `read_committed` search by time returns an aborted record's offset

**Status:** not a bug.

**Found by:** the model-run check of transactions.

**Comparison:** Kafka's `FileRecords.searchForTimestamp` takes the first record that is new enough, without a look at aborts. `Partition.fetchOffsetForTimestamp` applies the isolation level only by dropping a result
at or above the last stable offset. Seglog does the same, except that it never returns a marker. A consumer that starts at such an offset skips the aborted record, and misses no committed one.

**Test:** `CommittedSearchTest.searchByTimeFindsAbortedRecordButNoOpenOne` records the behavior.
