# Status is healthy while a full shard refuses appends

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** A shard's segments reached its share of `metadata.state.bytes`. Appends that needed a segment failed, also the first one of another topic. In 2 of 2 runs,
`cluster status` reported a healthy cluster and exited with 0, and the console's health had no problem. No alert rule covers the condition.

**Cause:** `RangeBudget.refuseCommand` only increments `seglog_shard_memory_refusals_total`. `ShardHealth` has no field for the limit, so `HealthReport` cannot report it.

**Fix:** `RangeBudget.isFull` compares the current state with the hard limit, so it clears as soon as memory is freed. Producer state counts only within 30 s of a refused
seal, since other ranges work at that limit. It feeds `ShardHealth.full`, which the status reports as unavailable, and `seglog_shard_full_leaders`, which `SeglogShardFull` uses.

**Cost:** One optional field, which earlier releases ignore and do not set.

**Test:** `FullShardTest.reportsRefusedAppendsInHealth`. It uses one shard of 64 KiB, because a third of 192 KiB is no longer a hard limit.
