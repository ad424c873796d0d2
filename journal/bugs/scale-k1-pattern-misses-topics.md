# A classic pattern subscription missed its topics in a large cluster

**Status:** fixed

**Found by:** the project's own journal, and the model-run scale check.

**Symptom:** With 130,000 topics of 13 ranges, a Java consumer of `orders-.*` read none of its 20 topics, and got no error.

**Cause:** Beyond 1.6 million partitions, a listing gave most topics `LEADER_NOT_AVAILABLE`. The client matches only topics with partitions, and
ignores that error.

**Fix:** The broker does not know the pattern, so it lists every partition. A large listing omits the replica lists, which leaves 18 of 42 bytes, so
that 400,000 topics of 13 fit in the default memory. If that is too large, topics without partitions get `INVALID_TOPIC_EXCEPTION`, which Java throws
for those that match. Only requests that are known to come from admin clients get the short listing.

**Failed attempts:** Rejected by reading the clients: one partition per topic, or none without an error, gives a wrong count to everything else that
reads the listing. `REPLICA_NOT_AVAILABLE` for the omitted lists makes Java refresh without end.

**Cost:** At 400,000 topics, a listing has about 110 MB, which the consumer must parse at each refresh. librdkafka needs a higher
`receive.message.max.bytes` above 100 MB, and reports an error otherwise.

**Test:** `KafkaListingTest.givesPatternSubscriptionAllPartitionsOfLargeCluster` and `failsPatternSubscriptionBeyondMemoryLimit` failed without the
fix. The original reproduction passes,
also with 400,000 topics: 47 s to the last record, on a host with a load average of 75.
