# A shard could outgrow the heap of a smaller follower

**Status:** fixed for topics and ranges; open for segments and offsets. The single heap exhaustion under overload was not reproduced.

**Found by:** the project's own journal (memory-limits.md, scale-out-runs.md).

**Symptom:** A shard's limits follow its leader's heap, so a voter with less memory kept receiving new topics after it was full. Separately, one
broker ran out of heap in a run with 120 brokers at three times their capacity.

**Cause:** The leader consulted only its own `state.bytes`. The cause of the exhaustion under overload is unknown: nothing bounded the sum of
unanswered requests then, which `request.memory.bytes` now does.

**Fix:** A broker announces at once when it reaches or leaves `state.bytes`, and a leader refuses new topics and ranges, retryably, while any live
voter of the shard is there.

**Failed attempts:** Rejected on paper: also limiting segments by the smallest voter would stop appends to protect one replica of five.

**Cost:** One full broker delays creations on all shards that it hosts, not only on those that it leads. Segments and offsets still follow the
leader's heap.

**Test:** `LeaderMemoryTest.refusesNewTopicsWhileFollowerOfShardIsFull` fails without the fix. There was no reproduction.
`SharedCapacityTest.refusesOffsetsOfNewGroupWhileFollowerOfShardIsFull` shows the open part, and is expected to fail.
