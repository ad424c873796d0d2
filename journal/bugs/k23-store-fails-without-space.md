# K23: a store stays failed after another program took its space

**Status:** not a bug of real brokers for a failed write. Open for a failed fsync, and on the simulated disk.

**Found by:** the project's own documents, by reading.

**Symptom:** In the simulator, appends fail until the brokers restart, although the space is free again.

**Cause:** `FileSystemDisk` repeats a write that fails with `ENOSPC` (`ExhaustionRetrier`), so the store sees a hung disk. The simulated disk cannot block, and passes the error on.
Three real brokers on a tmpfs that another program filled for 7 s retried their log writes, and took appends again without a restart. A lack of descriptors for 10 s
ended the same way, so `DiskProbe` does not take it for a lasting failure either.

**Fix:** The storage format's page was out of date. A file system that reports `ENOSPC` only at an fsync still stops the store, because a repeated fsync can succeed without writing.

A frame of a pack file is no longer repeated (`FAIL_IF_FULL`). The blocked pass kept its partial file, whose space the log needed, while the simulated disk aborted the pass.
This was found by reading, and not run on a full file system.

**Failed attempts:** None. A retry inside the store would pass `ForeignDiskUseTest`, but contradicts `DiskFaultTest.keepsDurableBatchesWhenAnotherProgramFillsDisk`.

**Cost:** None.

**Test:** `ExhaustionRetrierTest` covers the retry. `ForeignDiskUseTest` shows a store that the error reaches, and is expected to fail.
