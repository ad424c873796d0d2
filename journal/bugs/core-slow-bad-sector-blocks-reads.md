# One slow bad sector stops a range's lagging consumers for minutes

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** One sector of the leader's active replica failed after 7 s per read. Native and librdkafka consumers stopped for 121 to 337 s,
although two replicas were intact. Status was healthy. With an immediate error, they finished in 1.4 s.

**Cause:** `RangeReadService.readCommittedBatches` reads the local replica without the timeout of `SegmentReader`. `BadSectorMaskingFile` reads the
sector about 18 times, and `DiskRead.salvageBatches` repeats that. Only group commits and `DiskProbe` can mark a disk as hung.

**Test:** None; the simulated disk cannot delay the reads of one sector.
