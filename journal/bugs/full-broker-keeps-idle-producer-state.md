# A broker that a flood of producers had filled stayed full

**Status:** fixed where producer state is the cause. A broker or shard that segments have filled still opens none for records.

**Found by:** the project's known issues.

**Symptom:** Above `state.bytes` and its reserve, a broker took no new segments, also long after the flood, until something was deleted.

**Cause:** A shard evicted idle producer state early only from half of its budget, or while a voter's shards alone took seven eighths of `state.bytes`. A broker refuses segments
for the sum of its shards, their logs and its replicas, which can reach its limit before either.

**Fix:** A voter that refuses segments for its memory also restricts its shards, so they evict what has been idle for 10 minutes, unless that is less than 256 KiB.

**Still open:** Each segment takes heap until retention, a trim or a delete removes it, and its records are acknowledged. At the limit a broker can only refuse or exit, as it did before this refusal existed (producer-flood-exhausts-small-heap.md).
The refusal is retryable, the status names it, and open transactions end.

**Test:** `RangeBudgetTest.evictsIdleProducerStateWhileVoterRefusesSegmentsForMemory` failed without the fix.
