# An added broker stops the appends of a shard that was not full

**Status:** open.

**Found by:** the model-run operator check.

**Symptom:** Five brokers with `metadata.state.bytes=192KiB` had five shards, one with 1,100 sealed segments. After a sixth broker had joined, that shard opened no segment,
and every append to its topic failed with `RANGE_UNAVAILABLE`, in 2 of 2 runs. Without the sixth broker, the same appends succeeded.

**Cause:** `ShardCapacity.computeShareBytes` divides `metadata.state.bytes` by the number of shards that the leader hosts at that moment. With six brokers, shards have five voters
instead of three. The leader then hosted four shards instead of three, and the limit on segments fell below their size.

**Test:** `FullShardTest.acceptsAppendsAfterSixthBrokerJoins` is expected to fail. `acceptsAppendsBelowLimit` is its control.
