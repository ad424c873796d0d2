# Busy disks stopped all Kafka consumers of sealed segments

**Status:** fixed.

**Found by:** the model-run check of the fix for [a slow bad sector](core-slow-bad-sector-blocks-reads.md).

**Symptom:** With 100 ms per disk read on three real brokers, 16 librdkafka consumers of 60 ranges received 288 records, and then none for 30 s.

**Cause:** `SegmentReader` abandons a read after 5 s, but the read stayed in the store's queue. Once that queue took over 5 s, the disks served only abandoned reads.

**Fix:** The store refuses a broker's read after 3 s in the queue. The same consumers receive about 600 records per 10 s, as they do from active segments.

**Rejected:** The same limit for native consumers. They shrink their window after a timeout, which a refusal would prevent.

**Cost:** A read that would have completed in 3 to 5 s moves to another replica. Reads that do not expire [starved the others](store-backlog-starves-sealed-reads.md).

**Test:** `UnreadableReplicaTest.refusesQueuedReadsBeforeTheirCallersTimeOut`.
