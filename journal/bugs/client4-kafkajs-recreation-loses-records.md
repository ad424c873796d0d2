# A KafkaJS send to a recreated topic succeeds without some records

**Status:** fixed. In 0.4, [the gateway](../gateway-produce.md) replaces the wait for the topic.

**Found by:** The model-run client check.

**Symptom:** With no fault, after a delete and a create, a send of 13 records to 12 partitions resolved with 3 of them missing and 1 stored twice. The first ListOffsets of a
Java or librdkafka client failed in the same way, with `NOT_LEADER_OR_FOLLOWER`.

**Cause:** A broker that had cached the old topic id answered with a retriable error, so that the retry would look the name up. An idempotent producer then got a second
one, because the new range had no state for it. [KafkaJS mishandles](kafka-kafkajs-send-loses-records.md) both.

**Fix:** `ProduceSession` looks the name up again and resubmits the batches that the broker retries, including those with `acks=0`. `SubmittedAppends` keeps later batches
behind them. `RetryQueue` takes over the resend after a gap in a KafkaJS sequence, and `FORWARD_APPEND` has a flag for it. ListOffsets and OffsetForLeaderEpoch repeat
their read with the new id (`TopicDirectory.readTopic`). A KafkaJS batch that arrives between the delete and the create waits up to 10 s for the topic.
Fetch keeps its error, because a consumer's position belongs to the old topic.

**Failed attempts:** Without that wait, the sends between the delete and the create failed for the default producer, and an idempotent one got retriable errors. The new topic
lacked 10 of its records, but that check also counted sends that overlapped the delete, so it proves no loss.

**Cost:** An idempotent KafkaJS producer's first send to the new topic takes 300 ms. A topic that stays deleted delays a connection's other topics by 10 s, once in 5 min.
The request of `FORWARD_APPEND` has one more field.

**Test:** `KafkaJsProducerTest.continuesInRecreatedTopicAtEachBroker`, `awaitsRecreationOfDeletedTopic`, `keepsOrderOfPipelinedBatchesInRecreatedTopic` and `answersFirstOffsetSearchInRecreatedTopic`
failed without the fix. On real processes, four KafkaJS producers (idempotent or not, keyless or with partitions) now get no error, and lose and repeat nothing.
