# One slow read of an index exhausted direct memory

**Status:** fixed.

**Found by:** the model-run check of the core.

**Symptom:** At 30 MiB/s of 64 KiB records, one read of an index that took 30 s ended a broker with `OutOfMemoryError`.

**Cause:** Each complete bulk file retained its cache pages until its task had run on the maintenance worker, which the read had blocked. Nothing limited those pages.

**The same mistake elsewhere:** With small batches, the unwritten indexes grew instead, by 48 bytes per chunk, and so did the queued checkpoints. That was found by reading, and shown in the simulator.

**Fix:** The cache retains at most 3/4 of its size for workers. A bulk file without pages needs none unless it has small extents, and is then sorted later. `MaintenanceBacklog` counts the indexes and checkpoints,
and delays the next group commit at its bound. The existing backpressure and the hung state follow from that.

**Rejected:** Counting retained pages toward the cache's capacity would halve the cache whenever sorting is late, and so make the next pass read the disk. Stopping the log after a number of files would stop large batches needlessly.
A first version learned of the worker's progress from a task of its own. The indexer's first task shows the same at no cost.

**Cost:** With small batches, a blocked maintenance worker now stops the store's writes, and its segments move.

**Test:** Both cases of `BlockedWorkerTest` failed without the fix, with 64 and 28 MB for a cache of 8 MiB. The reproduction on real brokers passes.
