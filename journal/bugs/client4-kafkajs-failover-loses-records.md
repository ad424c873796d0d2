# A KafkaJS send succeeds without some records when a leader is paused or cut off

**Status:** fixed. In 0.4, [the gateway](../gateway-produce.md) replaces the final errors.

**Found by:** The model-run client check.

**Symptom:** Three pauses of 3 s lost 23 records of resolved sends, and an isolation of 4 s lost 13.

**Cause:** The broker answered `REQUEST_TIMED_OUT` for a batch without a producer id whose outcome was unknown, and for any batch whose shard it could not reach for 1.5 s.
After any retriable error, KafkaJS 2.2.4 refreshes its metadata, partitions the whole send again, and skips the brokers that have answered. That loses the records of a
partition with a new leader. It also loses keyless records without any leader change, because the partitioner's counter has advanced.

**Fix:** KafkaJS gets no retriable error. `PendingProduce.identifyProducer` recognizes it by Produce 7 from an unnamed client, with 0 as the leader and producer epochs of
the batch. The broker repeats lookups and appends, also after an unknown outcome, as the client would. At the deadline the default producer gets an error that fails the send.
An idempotent one gets no response until its own timeout, after which it repeats the request without a refresh. A request fails earlier only if its shard is down while
another shard of the connection answers (`ShardOutageProbe`).

Since leaders compare repeated sequences, a final error is safe for an idempotent producer too. It gets one wherever the default producer does, unless an earlier release remains.

**Failed attempts:** Rejected on reading the client: a final error for an idempotent producer, which gives the sequences of the failed request to its next send, so that a leader
acknowledges new records as a retry. A comparison of checksums cannot detect that, because a real retry has new timestamps. No final error refreshes the metadata.
A leader [now compares the records](clients-kafkajs-sequence-reuse.md) without their timestamps.

**Cost:** A final error causes no refresh. The default producer's sends to an isolated broker, or to a partition that a recreated topic lacks, therefore fail until the link
returns or `metadataMaxAge` (5 min) expires. So do those of an idempotent producer.
During an upgrade, it can still lose records: when a retry after its own timeout has keyless records, follows a periodic refresh or races with another send, in a shard outage if it uses several
shards, and when a send names a missing partition or a topic that stays deleted.

**Test:** In `KafkaJsProducerTest`, the tests of isolated and paused leaders failed without the fix, except the idempotent batch for a paused leader. So did
`givesIdempotentProducerOfSeveralShardsNoRetriableErrorInShardOutage`. On real processes, pauses of 3 s and isolations of 4 s and 15 s lose nothing.
Before the final errors, an isolation of 40 s lost 4 keyless records of the idempotent producer; that run was not repeated. Its send of 13 records to a topic recreated
with fewer partitions succeeded with 17 stored, and now fails.
