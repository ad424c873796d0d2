# A full request budget discarded Produce requests with acks=0

**Status:** fixed

**Found by:** the model-run check of the memory fixes, and the model-run produce check with a lowered budget and no fault.

**Symptom:** During a graceful restart, 16 producers with `acks=0` lost up to 194,469 of 3,840,000 records in a topic of 3,000 ranges. No release had this bug.

**Cause:** A request that did not fit `request.memory.bytes` closed its connection, on the assumption that clients repeat it. That discarded the request and
those behind it, and a producer with `acks=0` repeats nothing. Requests wait while ranges move, so about 60 wide ones filled the budget.

**Fix:** `RequestGate` keeps the encoded frame without a reservation, pauses reading and retries every 10 ms. A waiting Produce outlives its connection, and a
graceful stop waits for it. Waiting frames have their own budget, because in the same one they could block each other.

**Failed attempts:** Rejected on paper: admitting every Produce beyond the budget lets a few connections exhaust the heap with empty partitions.

**Cost:** A request that waits is decoded twice. Waiting frames above 256 KiB can take another `kafka.memory.bytes`; beyond that the connection still closes,
as it does at the limit on connection buffers.

**Test:** `RequestBackpressureTest.storesUnacknowledgedBatchesThatWaitedForMemory`, `awaitsDelayedFirstProduceAtGracefulStop` and
`answersLargeRequestOnceMemoryIsFree` fail without the fix. Both original
reproductions pass.
