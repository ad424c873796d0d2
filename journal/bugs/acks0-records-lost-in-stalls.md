# A stall of a few seconds loses `acks=0` records

**Status:** fixed for refusals. The batches in flight at a failover have [their own entry](acks0-uncommitted-batches-dropped.md).

**Found by:** The model-run history check.

**Symptom:** With too little CPU and only planned changes, up to 616 of 34,108 records were lost.

**Cause:** A batch was dropped at any refusal other than a redirect, after 3 s in a range's wait queue, or after 50 forwarding attempts.

**Fix:** `RetryQueue` retries every refusal that proves that nothing was stored, for 30 s. After 500 ms the request completes, so that the connection's other partitions
continue, and the batch waits in a quarter of the loop's share of `kafka.memory.bytes`. Beyond that, the connection pauses. A failed lookup falls back on the cached topic id.

**Failed attempts:** The first fix had no retry of a lookup. A load run then lost 12 records just after the cluster's start, probably for that reason. Without a cached id, a
connection now repeats lookups for about 10 s in total, which also delays its other topics once. That load run was not repeated.

**Cost:** A batch whose outcome is unknown, as in a failover, is still not retried, because that could store it twice.

**Test:** `KafkaForwardingTest.storesBatchesWithoutAcknowledgementsAfterStall` stored 1 of 101 records without the fix.
`KafkaLookupStallTest` failed without the retry of lookups.
