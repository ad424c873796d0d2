# An added broker stops the appends of a shard that was not full

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** Five brokers with `metadata.state.bytes=192KiB` had five shards, one with 1,100 sealed segments. After a sixth broker had joined, that shard opened no segment,
and every append to its topic failed with `RANGE_UNAVAILABLE`, in 2 of 2 runs. Without the sixth broker, the same appends succeeded.

**Cause:** `ShardCapacity.computeShareBytes` divides `metadata.state.bytes` by the number of shards that the leader hosts at that moment. With six brokers, shards have five voters
instead of three. The leader then hosted four shards instead of three, and the limit on segments fell below their size.

**Fix:** The hard limit on segments and producer state no longer depends on the number of hosted shards: it is the budget of a broker's only shard. It falls to the
shard's own budget while a live voter reports that it has reached `state.bytes`. The share still limits new topics, configs and offsets, and starts the restrictions
on small segments and new producers, so a shard above its budget grows slowly.

**Rejected on paper:** Dividing by the cluster's shard count would stop capacity from growing with the brokers. Comparing the leader's total with `metadata.state.bytes`
says nothing about followers, and still refuses when evenly filled shards go from three voters to five.

**Cost:** A broker's shards can together take more than before, until they reach three quarters of `state.bytes`. Voters of releases 0.1 and 0.2 are not consulted.

**Test:** `FullShardTest.acceptsAppendsAfterSixthBrokerJoins`, with the control `acceptsAppendsBelowLimit`. `exceedsShareOnlyWhileFollowerHasMemory` checks the bound.
