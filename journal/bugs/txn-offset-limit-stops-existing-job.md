# The offset limit stopped existing exactly-once jobs

**Status:** fixed in 0.5.

**Found by:** the model-run check of transactions, and the model-run design review.

**Symptom:** On a full shard, `sendOffsetsToTransaction` got `INVALID_REQUEST`, which is fatal. The ended transactions of 98 producers filled a limit of 16 KiB for good. A job with 10,000 ranges failed in its third transaction on an empty shard.

**Cause:** Every pending write counted as growth of the shard and of its entry's 2 MiB, although it replaces its predecessor and then a committed offset. Each entry kept 256 ended producers. The refusal was final.

**Fix:** From command version 6 (`CommitGrowth`):

- Pending offsets of committed ranges need no capacity up to an allowance of one transaction per offset, whatever the limit is. They are counted, so they keep out new state.
- The 2 MiB apply to the offsets that the entry can have once its transactions commit.
- Ended transactions take an eighth of the limit. The entry with the most producers loses its oldest.
- A full shard refuses with `RANGE_UNAVAILABLE`, which the router does not retry and clients do.

**Failed attempts:** Rejected on paper:

- Reserving the allowance would cut each shard's capacity to about a quarter, also without transactions, and would fail when the limit falls.
- An allowance of the committed size alone starves some producers of a job that has one per range.
- An age limit for ended transactions frees nothing during a flood of ids.
- `OVERLOADED` is retried by the router for 2 s, in which the session's other commits wait.

**Cost:** If every offset of a full shard has its own open transaction, the estimate is 3.7 times the limit. An entry whose ended transactions are evicted recognizes the late writes of fewer than 256 producers.

**Test:** Five cases of `PendingOffsetCapacityTest`, and `PendingOffsetsTest.fullShardServesExistingJobAndRefusesNewGroupsRetryably`, failed without the fix.
