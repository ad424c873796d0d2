# CreateTopics omitted the cluster's defaults from its response

**Status:** fixed

**Found by:** the model-run Kafka check.

**Symptom:** The response reported a retention of 7 days for a topic that had 1 hour.

**Cause:** It described the overrides of the request.

**Fix:** It describes the created topic, or for `validateOnly` the request with the cluster's defaults.

**Failed attempts:** None.

**Cost:** None.

**Test:** `KafkaTopicChangeTest.reportsClusterDefaultsOfCreatedTopic`. It failed without the fix. The original reproduction now passes.
