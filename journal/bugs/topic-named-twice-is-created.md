# CreateTopics created a topic that it named twice

**Status:** fixed in 0.5. **Found by:** a model-run check.

**Cause:** Each entry ran by itself, so one of two definitions won. CreatePartitions did the same.

**Fix:** Both refuse such a name once with `INVALID_REQUEST`, as Kafka does, and apply the other entries.

**Test:** `KafkaTopicChangeTest.refusesOnlyTopicThatRequestNamesTwice`.
