# A shard could outgrow the heap of a smaller follower

**Status:** fixed. The single heap exhaustion under overload was not reproduced.

**Found by:** the project's own journal (memory-limits.md, scale-out-runs.md).

**Symptom:** A shard's limits follow its leader's heap, so a voter with less memory kept receiving new topics after it was full. Separately, one
broker ran out of heap in a run with 120 brokers at three times their capacity.

**Cause:** The leader consulted only its own `state.bytes`. The cause of the exhaustion under overload is unknown: nothing bounded the sum of
unanswered requests then, which `request.memory.bytes` now does.

**Fix:** A broker announces at once when it reaches or leaves `state.bytes`, and a leader refuses new topics and ranges, retryably, while any live
voter of the shard is there. It also announces when its shard replicas alone take seven eighths of that; at three quarters, where topics are refused, one tenant left no room for offsets. Their leaders then admit no more memory for committed offsets,
and restrict the ranges with more than the average number of segments or producers, as a full shard does.

**Failed attempts:** Rejected on paper: refusing segments for the smallest voter would stop appends to protect one replica of five. Refusing offsets at `state.bytes` would let
one tenant's connections fail the commits of others.

**Cost:** One full broker delays creations on all shards that it hosts, not only on those that it leads. At the second limit, first commits of a group and range fail there.
Segments of the default size or age still add 48 bytes each. `BrokerLoad` has a new field, which earlier releases ignore.

**Test:** `LeaderMemoryTest.refusesNewTopicsWhileFollowerOfShardIsFull` and `SharedCapacityTest.refusesOffsetsOfNewGroupWhileFollowerOfShardIsFull` failed without the fixes.
`VoterMemoryTest` covers producer state. There was no reproduction.
