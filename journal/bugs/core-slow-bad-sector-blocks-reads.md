# One slow bad sector stops a range's lagging consumers for minutes

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** One sector of the leader's active replica failed after 7 s per read. Native and librdkafka consumers stopped for 121 to 337 s,
although two replicas were intact. Status was healthy. With an immediate error, they finished in 1.4 s.

**Cause:** `RangeReadService.readCommittedBatches` reads the local replica without the timeout of `SegmentReader`. `BadSectorMaskingFile` reads the
sector about 18 times, and `DiskRead.salvageBatches` repeats that. Only group commits and `DiskProbe` can mark a disk as hung.

**Fix:** That read has the 5 s timeout of `SegmentReader`, after which the other replicas come first for 30 s. `ReadScheduler` treats a read above
`storage.hung.timeout` as hung: it does not count toward the limit of two reads during appends, and ordinary reads of the same replica are
refused with `OVERLOADED`, as are all of them once every worker is hung.

**Rejected:** Reporting the disk as hung after a slow read. A burst of cold reads on hard disks could then stop appends on all brokers at once.
Status thus stays healthy until the read ends and marks the replica as damaged.

**Cost:** One timer per uncached read. A local read above 5 s fails retryably even if no other replica can be reached.

**Test:** `UnreadableReplicaTest.readsActiveSegmentFromFollowerAtSlowBadSector` and `DiskFaultTest.refusesReadsThatWouldWaitForHungRead`.
On real processes, the native consumer finishes in 9.5 s and librdkafka in 7.3 s.
