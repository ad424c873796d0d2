# A restricted principal's Kafka listing hides an unavailable shard

**Status:** fixed

**Found by:** the model-run check of the KafkaJS outage fix.

**Symptom:** With two of five brokers killed, KafkaJS's `listTopics` succeeded without an existing topic for a principal with a rule on a prefix (ISO-1, ISO-5).
It failed for a principal with `topic *`.

**Cause:** The access filter of a Metadata listing also removed the entry `<unavailable-shard-N>`, which no prefix matches.

**Fix:** The filter keeps that entry, as DescribeTopicPartitions does. Every principal may list the shards.

**Failed attempts:** None.

**Cost:** During any shard's outage, the KafkaJS listings, new pattern subscriptions and admin calls that list all topics fail for such a principal, as they do for all others.

**Test:** `ListingWriterTest` covers the filter. The simulator has no secured cluster, so the listing was checked on real brokers.
