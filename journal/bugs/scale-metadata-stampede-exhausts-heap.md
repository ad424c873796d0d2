# A metadata stampede exhausted the heap

**Status:** fixed

**Found by:** the model-run scale check.

**Symptom:** After a failover, 4,000 Kafka clients asked for 8 topics of 500 ranges, and both surviving brokers ran out of heap.

**Cause:** Each request built its own objects for every partition as soon as one topic was looked up, and kept them until its last topic. The only
limit counted 512 bytes per waiting lookup.

**Fix:** A waiting request keeps only the shared results of its lookups, which `PendingDescriptions` counts once toward `request.memory.bytes`. A
response is encoded topic by topic, one response at a time per loop, and only when it is next on a writable connection. DescribeTopicPartitions does
the same. Requests for route hints share one query of the replicas, where each used to fetch its own copies.

**Failed attempts:** None.

**Cost:** Two more loop tasks per Metadata request.

**Test:** `ResponseMemoryTest.buildsOneMetadataResponsePerTask` fails without the fix. The original reproduction passes, also with 10,000 clients.
