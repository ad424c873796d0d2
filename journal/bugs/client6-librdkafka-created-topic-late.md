# A classic librdkafka group finds a created topic only after up to 5 minutes

**Status:** in 0.4, shared with Kafka (W5 of [the known losses](../known-losses.md)). In 0.3, open for a new topic. Fixed for a recreated one with librdkafka 2.14, unless the coordinator crashes during the absence.

**Found by:** the model-run client check, and for a recreated topic the model-run check of the fixes.

**Symptom:** Members of librdkafka 2.0.2 and 2.14 subscribed to an existing and an absent topic. They read the second 260 s after its creation, and with `auto.offset.reset=latest`
from offset 2,468. `cooperative-sticky` members of two topics resumed a recreated one after 201 to 276 s, in 12 of 12 groups, and skipped nothing.

**Cause:** librdkafka omits an absent topic from its JoinGroup subscription (`rd_kafka_metadata_topic_filter`), so the coordinator has no topic to report. For a recreated topic, a later
reproduction needed a member that started during the absence: 8 of 8 such groups stalled, and none of the others.

**Fix:** The coordinator keeps looking up the last 16 [marked](recheck7-long-absence-skips-recreated-topic.md) topics of a group. If one exists again and no member subscribes to it, a librdkafka leader is
told to rebalance, at most twice. With 2.14, 4 of 4 groups then read it within 7 s.
No broker can do that for a topic that never existed. Its name reaches the cluster only in Metadata requests, which name no group and go to any broker, so every creation would have to rebalance every group.

**Failed attempts:** Version 2.0.2 did not find the recreated topic after those rebalances, in 4 of 4 groups. Closing its connection with each report did not help either.
Its metadata cache evicts only from the head of its list, so the absence stays cached, and a refresh omits cached topics.

Apache Kafka 4.4.0 has the same delay for a new topic: librdkafka 2.0.2 and 2.14.1 first read it after 285 and 286 s, at offsets 566 and 563. By the library's source, only a join and the periodic
refresh evaluate the subscription; the refresh after a disconnect does not (`cgrp_update` is false). Matching Metadata requests to members by host and client id was rejected on paper: any
producer with the default id would rebalance all groups of its host, and each rebalance can make a `latest` member skip records.

**Cost:** Up to 16 lookups per group every 5 s, and two rebalances for a librdkafka group that has dropped the topic on purpose.

**Test:** `GroupTopicChangeTest.tellsLibrdkafkaMemberOfRecreatedTopicThatItOmits` failed without the fix. `tellsLibrdkafkaMemberOfCreatedTopicThatItOmits` is expected to fail.
