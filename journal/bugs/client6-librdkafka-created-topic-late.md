# A classic librdkafka group finds a created topic only after up to 5 minutes

**Status:** open.

**Found by:** the model-run client check, and for a recreated topic the model-run check of the fixes.

**Symptom:** Members of librdkafka 2.0.2 and 2.14 subscribed to an existing and an absent topic. They read the second 260 s after its creation, and with `auto.offset.reset=latest`
from offset 2,468. `cooperative-sticky` members of two topics resumed a recreated one after 201 to 276 s, in 12 of 12 groups, and skipped nothing.

**Cause:** librdkafka omits an absent topic from its JoinGroup subscription, so the coordinator has no topic to report. The cooperative case was not traced, but its delay also
matches `topic.metadata.refresh.interval.ms`.

**Fix:** None. The name of a topic that never existed reaches the cluster only in Metadata requests, which name no group and go to any broker.

**Failed attempts:** None was built. For a recreated topic, the [marks](recheck7-long-absence-skips-recreated-topic.md) have the name. But the coordinator would have to look up
as many as 1,000 deleted topics per group every 5 s without an end, and rebalance groups that have dropped the topic on purpose.

**Cost:** None.

**Test:** `GroupTopicChangeTest.tellsLibrdkafkaMemberOfCreatedTopicThatItOmits` and `tellsLibrdkafkaMemberOfRecreatedTopicThatItOmits` are expected to fail.
