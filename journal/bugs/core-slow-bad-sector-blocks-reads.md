# One slow bad sector stops a range's lagging consumers for minutes

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** One sector of the leader's active replica failed after 7 s per read. Native and librdkafka consumers stopped for 121 to 337 s,
although two replicas were intact. Status was healthy. With an immediate error, they finished in 1.4 s.

**Cause:** `RangeReadService.readCommittedBatches` reads the local replica without the timeout of `SegmentReader`. `BadSectorMaskingFile` reads the
sector about 18 times, and `DiskRead.salvageBatches` repeats that. Only group commits and `DiskProbe` can mark a disk as hung.

**Fix:** `ReadScheduler` treats a read above
`storage.hung.timeout` as hung: it does not count toward the limit of two reads during appends, and ordinary reads of the same replica are
refused with `OVERLOADED`, as are all of them once every worker is hung. `HedgedRead` then asks the other replicas, and still accepts the local result.
Time in the queue does not count. On real processes, native and librdkafka consumers finish in 6 s, and with 100 ms per disk read no second read starts.

**Rejected:** Reporting the disk as hung after a slow read. A burst of cold reads on hard disks could then stop appends on all brokers at once.
Status thus stays healthy until the read ends and marks the replica as damaged.

**Failed attempts:** A timeout of 5 s for the leader's local read (0abe8bff) let consumers finish in under 10 s, but was undone. It included the time in the queue. In one run
with 100 ms per disk read, 16 consumers then received nothing for 50 s, probably because the disks served only abandoned reads. Without the timeout, they receive records steadily.

**Cost:** One timer per uncached read of an active segment.

**Test:** `DiskFaultTest.refusesReadsThatWouldWaitForHungRead` and `UnreadableReplicaTest.readsActiveSegmentFromFollowerAtSlowBadSector` fail without the fix.
