# KafkaJS sends to a deleted topic stall large appends to other topics

**Status:** fixed for deleted topics. Retries for a blocked range or an unavailable shard have no such bound.

**Found by:** the model-run check of the fixes.

**Symptom:** After a topic was deleted, 70 idempotent KafkaJS producers each sent it a record of 900 kB. With brokers of 512 MiB, large sends of kafka-python to another
topic then took 10 to 20 s, against 3 s without the delete.

**Cause:** Two fixes combined. A KafkaJS batch [waits 10 s for the recreation](client4-kafkajs-recreation-loses-records.md) of its topic, and
[counts twice its size](recheck-large-acks0-exhausts-heap.md) toward `request.memory.bytes`. About 32 such requests filled that memory, so all other large ones waited.

**Fix:** The requests that wait for a recreation may hold half of `request.memory.bytes`, and those with a reservation of at most 256 KiB five eighths. A further one
discards its batches for the topic. The default producer gets a final error. An idempotent one gets no response before its own timeout, after which it repeats the request
without a metadata refresh.

**Failed attempts:** None was built. Counting only the one copy that exists during the wait would merely double the number of producers that cause the stall. A retriable error
beyond the bound would make an idempotent producer refresh its metadata, which can omit even records with keys.

**Cost:** Beyond the bound, a send fails or takes 30 s although the topic is recreated within 10 s. The idempotent producer's other topics wait as long at that broker, and its retry
has the [known risk of a request timeout](client4-kafkajs-failover-loses-records.md): a send of keyless records to several brokers can omit some. All principals share the bound.

**Test:** `RetriedBatchMemoryTest.servesOtherTopicsWhileKafkaJsBatchesAwaitRecreation` failed without the fix.
On real processes, the other topic's longest send took 10.0 s before it, and 0.9, 2.8 and 3.3 s with it, while a test suite shared the CPUs.
