# Idempotent kafka-python counts as KafkaJS, so its retry of a trimmed batch fails

**Status:** fixed, except with another client id after a leader change. It neither loses nor duplicates a record.

**Found by:** The model-run check of the fixes.

**Symptom:** kafka-python 2.3.0 with `enable_idempotence=True` and `api_version=(2, 1)` lost a response, and the topic was trimmed past that batch. The retry got `UnknownError`,
although the batch had been stored. The producer continued.

**Cause:** The broker recognizes KafkaJS by Produce 7 and a leader epoch of 0, which kafka-python writes too. The leader cannot compare a repeated sequence with removed records.

**Fix:** A default client id of kafka-python rules out KafkaJS, as that of sarama does.

With any client id, the leader that committed a removed batch acknowledges a retry with [its digest](sequence2-retry-after-trim-stored-twice.md) and its base timestamp.

**Failed attempts:** Both were rejected on reading. Acknowledging a retry whose timestamp is the producer's greatest would lose a KafkaJS send with a fixed timestamp. Keeping the
comparison to the client id `kafkajs` would lose the sends of every application that sets its own. Undoing the comparison would lose acknowledged records, which is worse.

**Cost:** A KafkaJS producer whose client id starts with `kafka-python-` or `aiokafka-` is no longer recognized.

**Test:** `KafkaJsSequenceReuseTest.acknowledgesKafkaPythonRetryOfRemovedBatch` and `acknowledgesKafkaPythonRetryOfRemovedBatchWithOwnClientId` failed without the fixes.
The original reproduction passes with the default client id, and was not repeated with its own.
