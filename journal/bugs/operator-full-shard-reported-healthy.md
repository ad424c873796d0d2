# Status is healthy while a full shard refuses appends

**Status:** open.

**Found by:** the model-run operator check.

**Symptom:** A shard's segments reached its share of `metadata.state.bytes`. Appends that needed a segment failed, also the first one of another topic. In 2 of 2 runs,
`cluster status` reported a healthy cluster and exited with 0, and the console's health had no problem. No alert rule covers the condition.

**Cause:** `RangeBudget.refuseCommand` only increments `seglog_shard_memory_refusals_total`. `ShardHealth` has no field for the limit, so `HealthReport` cannot report it.

**Test:** `FullShardTest.reportsRefusedAppendsInHealth` is expected to fail.
