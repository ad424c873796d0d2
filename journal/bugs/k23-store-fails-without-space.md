# K23: a store stays failed after another program took its space

**Status:** not a bug of real brokers for a failed write. Fixed for the fsync of a file. Open for the fsync of a directory, and on the simulated disk.

**Found by:** the project's own documents, by reading.

**Symptom:** In the simulator, appends fail until the brokers restart, although the space is free again.

**Cause:** `FileSystemDisk` repeats a write that fails with `ENOSPC` (`ExhaustionRetrier`), so the store sees a hung disk. The simulated disk cannot block, and passes the error on.
Three real brokers on a tmpfs that another program filled for 7 s retried their log writes, and took appends again without a restart. A lack of descriptors for 10 s
ended the same way, so `DiskProbe` does not take it for a lasting failure either.

**Fix:** A repeated fsync can succeed without writing, so `RewritingFile` keeps a copy of each unsynced change, and repeats them all first. With `ENOSPC` injected for 8 s into the fsyncs
of three real brokers' Raft journals, the shards stopped for good without the fix, and resumed with it. The store's catalog and indexes were rewritten in the same way.
A directory's changes cannot be repeated: a rename has consumed its source, and renaming back and forth is not crash-safe.

A frame or the index of a pack file is no longer repeated (`FAIL_IF_FULL`). The blocked pass kept its partial file, whose space the log needed, while the simulated disk aborted the pass.
This was found by reading, and not run on a full file system.

**Failed attempts:** None. A retry inside the store would pass `ForeignDiskUseTest`, but contradicts `DiskFaultTest.keepsDurableBatchesWhenAnotherProgramFillsDisk`.
Repeating a directory's fsync was rejected on paper. A second call that succeeds has either written the entry, or found its block marked as clean by the failure, and a broker cannot tell which. In the second case
it would acknowledge records in a log file that a power loss removes. A repeated rename or link of the same file changes no entry, so it does not dirty that block again.

**Cost:** A heap copy of each write that is not synced by itself, which excludes log and pack files, and an fsync per 8 MiB of a larger file.

**Test:** `ExhaustionRetrierTest` and `RewritingFileTest` cover the retry, and `PackAbortTest` the aborted pass. `ForeignDiskUseTest` shows a store that the error reaches, and is expected to fail.
