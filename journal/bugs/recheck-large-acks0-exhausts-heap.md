# A burst of large `acks=0` records ends small brokers with `OutOfMemoryError`

**Status in 0.3:** the heap exhaustion is fixed. The early drop under Cost is open.

**Status in 0.4:** Overload case fixed; otherwise a limit (L13 of [the known losses](../known-losses.md)).

**Found by:** the model-run check of the fixes.

**Symptom:** 60 librdkafka producers each sent 20 records of 900 kB with `acks=0` to three brokers of 512 MiB, and brokers ran out of heap in every run. With a graceful restart in
the burst, 326 of the 1,200 records were once dropped as `OVERLOADED` within seconds.

**Cause:** `RetryQueue` keeps a heap copy of each batch that the broker retries itself. Only the limit of 8 MiB per connection bounded those copies. Separately, a batch whose shard
had missed a lookup was dropped at its first refusal if it did not fit the memory for detached batches, even if the refusal had nothing to do with the shard.

**Fix:** Such a Produce counts twice its size toward `request.memory.bytes`, so further ones wait in their sockets (for those of up to 256 KiB, see [the later fix](recheck-medium-acks0-burst-loses-records.md)). A batch with `acks=0` is retried after `OVERLOADED` whatever
the state of its shard. No broker ended in ten runs, four of them with a restart.

**Failed attempts:** Backpressure for batches that wait for their shard avoided the drops, but paused healthy topics for up to 30 s, which breaks G4.
A second attempt (7718ff27) was undone too: on real brokers, a healthy topic waited 26 s instead of 1 s.

**Cost:** Large batches with `acks=0`, and those of KafkaJS, kafka-python 2.0 and aiokafka, now compete with other large requests for that memory.
A batch with `acks=0` is still dropped before 30 s if its range has no writable segment, its shard has not answered for 1.5 s and the memory for detached batches is full,
because it would hold up the other topics of its connection. On an overloaded host, one run logged that and lacked 17 records. Three lacked 1 to 3 records 10 s after the
burst without a warning, for which the cause is unknown. Six runs that counted after 30 s, three of them with a restart, had all 1,200.

**Test:** In `RetriedBatchMemoryTest`, `boundsCopiesByRequestMemory` and `retriesBatchesWithoutAcknowledgementsAtOverloadedLeaderDuringShardOutage` failed without the fix.
`retriesLargeBatchesWithoutAcknowledgementsUntilShardOpensSegment` is expected to fail: an outage of 13 s leaves 1 of 30 large batches, and all 30 small ones.
