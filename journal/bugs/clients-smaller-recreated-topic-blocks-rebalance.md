# A topic recreated with fewer ranges blocks a classic Java group for 5 minutes

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** A topic of 3 ranges was recreated with 2 under four Java members with default settings. In 8 of 8 groups, the next rebalance stopped all topics. The four that ran to the end took 303 s.
With an equal range count, it took 3 s.

**Cause:** A leader with outdated metadata assigns the absent range, and `checkAddedRanges` reports only missing ones. `OffsetFetchHandler` returns the restart offset 0 for any index,
so the owner gets a position. Its commit fails with `UNKNOWN_TOPIC_OR_PARTITION`, which Java retries before a join until `max.poll.interval.ms`.

**Proposed fix:** Return 0 only below the topic's range count, and also tell the leader of surplus ranges. With both changes, 4 of 4 groups rebalanced within 3 s.

**Test:** `ClassicRangeCountTest.returnsNoOffsetForRangeThatRecreatedTopicLacks` is expected to fail.
