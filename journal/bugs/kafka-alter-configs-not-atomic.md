# Concurrent Kafka changes gave results that no order explains

**Status:** fixed

**Found by:** the model-run Kafka check.

**Symptom:** Two concurrent AlterConfigs left the union of their configs. Two concurrent CreatePartitions to one count both succeeded.

**Cause:** Both derived their command from an earlier lookup, and the command had no condition.

**Fix:** AlterConfigs resets every key that it omits, and the shard skips those that are not set. CreatePartitions sets `requires_new_ranges`, which the shard checks.

**Failed attempts:** None was built. A comparison of versions would have needed retries, and leader moves also change the version.

**Cost:** Both need command version 4.

**Test:** `KafkaTopicChangeTest.replacesConfigAtomically` and `acceptsOneOfTwoEqualExpansions`. Both failed without the fix. The original reproduction now passes.
