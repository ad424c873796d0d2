# A leader admitted producers that a full follower had to copy

**Status:** fixed, and shown in the simulator only.

**Found by:** the project's own journal, by reading.

**Cause:** Followers keep a copy of each producer table, but admission looked only at the leader's memory.

**Fix:** While gossip reports a follower of the range at `state.bytes`, the leader applies the limits that this follower would have as the leader, scaled by the heaps that both gossip. Idle producers then expire early too.

**Cost:** One full broker now refuses new producers, retryably, in the ranges that it follows. Prefixes with few producers are exempt. A flood continues for the second that gossip needs.

**Test:** `ProducerMemoryTest.admitsFewProducersWhileFollowerIsFull` admitted 301 producers instead of 100 without the fix.
