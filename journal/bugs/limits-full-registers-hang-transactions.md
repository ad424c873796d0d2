# Above the register limit, no transaction could be aborted, and no user removed

**Status:** fixed.

**Found by:** the model-run check of limits, on real brokers. The refused removal was a known issue, found by reading.

**Symptom:** A sixth broker lowered the limit below the stored ids. Timeouts, fences and `transaction abort` then failed, and `read_committed` hung under a healthy status.

**Cause:** An acceptor refused every byte of growth above the limit, and could not tell what a write was for. An abort adds an interval, the removal of a user enlarges the policy's head,
and even a read or a rebuild enlarges the entry of an acceptor that lags.

**Fix:** Each change has a `WorkClass`, and `RegisterOperation.ignores_limits` exempts those that finish work or do not grow. If they share a round with refused growth, they are repeated without it.
The bound moved from the end of a transaction to its start: an id with 64 intervals that cannot be paged gets no batch or offset in, retryably. Its reads repeat the paging, so the refusal ends with the limit.
Existing ids may use twice the shard's share, and abort pages count as theirs, so a change of membership does not stop them. The status names shards whose registers or offsets are full.

**Rejected on paper:** Reserving the largest value for each id, which would cut their number by two thirds. Keeping the bound of 1,024 intervals, with which exempt aborts could take 20 times the limit.

**Cost:** In the worst case, ids take about three times the limit, and the memory tree counts that. An id that is refused its pages stops after 64 runs of aborts, and no longer after 1,024. A new id still gets
`POLICY_VIOLATION`, which clients do not retry, because that limit lasts for days.

**Test:** `FullRegistersTest`, `StoredPolicyTest.appliesRemovalsAfterLimitFallsBelowSizeOfRegisters`, `RevocationAtLimitTest`, and `RegisterClientTest.readsAndRebuildsAboveLimit` and `finishesUpdateThatSharesRoundWithRefusedGrowth` failed without the fix.
