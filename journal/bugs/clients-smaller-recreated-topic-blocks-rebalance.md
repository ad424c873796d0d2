# A topic recreated with fewer ranges blocks a classic Java group for 5 minutes

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** A topic of 3 ranges was recreated with 2 under four Java members with default settings. In 8 of 8 groups, the next rebalance stopped all topics. The four that ran to the end took 303 s.
With an equal range count, it took 3 s.

**Cause:** A leader with outdated metadata assigns the absent range, and `checkAddedRanges` reports only missing ones. `OffsetFetchHandler` returns the restart offset 0 for any index,
so the owner gets a position. Its commit fails with `UNKNOWN_TOPIC_OR_PARTITION`, which Java retries before a join until `max.poll.interval.ms`.

**Fix:** OffsetFetch returns the restart offset only below the range count that the fetch has read from the shard. `checkAddedRanges` also reports an assignment with
absent ranges, so the leader refreshes its metadata and assigns again.

**Failed attempts:** A trial compared with the coordinator's range count. That can be 5 s old, so an existing range could have lost its restart offset.
Removing absent ranges from each member's assignment was not built: if the topic then grew, the stored assignment would look complete while the added range had no owner.

**Cost:** A recreation with fewer ranges can cause a disconnect of the leader and one more rebalance. A member that itself seeks in an absent range still has its commit refused
with `UNKNOWN_TOPIC_OR_PARTITION`.

**Test:** `ClassicRangeCountTest.returnsNoOffsetForRangeThatRecreatedTopicLacks` and `tellsLeaderOfAssignedRangeThatRecreatedTopicLacks` fail without the fix.
In the original reproduction, 4 of 4 groups rebalanced within 3 s; without the fix, none did in 40 s.
