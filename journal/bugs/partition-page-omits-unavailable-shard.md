# DescribeTopicPartitions for all topics omitted an unavailable shard

**Status:** fixed

**Found by:** the project's own code review.

**Symptom:** While a shard had no quorum, its topics were absent from the pages, without an error.

**Cause:** `PartitionPager` ignored the unavailable shards of its listing.

**Fix:** Each such page has the entry `<unavailable-shard-N>` with `LEADER_NOT_AVAILABLE`, as Metadata has.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaListingTest.marksPageOfAllPartitionsAsIncompleteWhileShardIsUnavailable` failed without the fix. There was no other reproduction.
