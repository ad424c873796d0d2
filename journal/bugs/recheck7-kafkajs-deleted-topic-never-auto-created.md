# A KafkaJS producer no longer recreated its deleted topic

**Status:** fixed. In 0.4, the retriable error behind [the gateway](../gateway-produce.md) replaces the creation by Produce.

**Found by:** the model-run check of the fixes.

**Symptom:** With `kafka.auto.create.topics=true`, every send of a default producer to its deleted topic failed with `INVALID_TOPIC_EXCEPTION`: 168 times in 45 s.

**Cause:** Only a Metadata request created topics. KafkaJS sends one only after a retriable error, which [it no longer gets](client4-kafkajs-failover-loses-records.md).

**Fix:** With that setting, `ProduceSession` creates the absent topic of a KafkaJS batch, with the client's permissions, and stores the batch.

**Failed attempts:** None was built. A retriable error was rejected: the refresh would create the topic while another broker still waits with a batch of the same send.
That broker then answers, and the retry skips it.

**Cost:** The broker cannot see a producer's `allowAutoTopicCreation: false`, so its send also recreates the topic, unlike in 0.2. The successor has
`kafka.default.partitions`, and a default producer's sends to other partitions fail until its next refresh.

**Test:** `KafkaJsProducerTest.createsDeletedTopicIfAutomaticCreationIsOn` failed without the fix. `createsNoDeletedTopicIfProducerForbidsCreation` shows the cost,
and is expected to fail. KafkaJS sends Metadata to one connected broker, so the partition's leader may never see the option.
