# Restores from slow backups of running brokers lost acknowledged records

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** A rate-limited `tar` copied three running brokers, which were then restored one at a time, each when it was safe to stop. In 2 of 2 runs a reader stopped
at about 485,000 of 600,000 records, for good.

**Cause:** The backup had the intact `N.index`, and an `N.log` of the full size that was padded with zeros or recycled during its copy. Recovery trusted the index and
read no data, so the torn replicas counted as complete until a read, the cleaner or the scrub met them. Pack files had the same defect.

**Fix:** The catalog has a checksum of each data file's last block, the tail. A deletion already destroyed the tail first, and recycling an indexed log file now does too,
so a sequential copy with the original tail is complete. Recovery reads each tail. If one differs, `FileVerifier` reads the file's live chunks and marks only the replicas
with an invalid one; a truncated file used to count as absent. Without a checksum it verifies the last chunk. Holes no longer include the tail.

**Failed attempts:**

- Overwriting the tail and then renaming the file failed 6 seeds of `StoreModelTest`: a power loss undid the rename, and left an index that listed the overwritten chunk.
  The index is now deleted durably first. A file without an index keeps its tail, because recovery scans it anyway.
- Rejected on paper: testing the tail for zeros misses a recycled file, and padding that starts inside the last block. A checksum without the overwrite misses a copy that
  overtakes the new writer. Verifying the last chunk of each file reads every index at each start.

**Cost:**

- A start reads 4 KiB of each data file. With 10,065 uncached files on a busy host, three alternating starts took 6.1, 6.3 and 7.2 s instead of 5.4, 6.0 and 5.1 s.
  It also reads all of each indexed log file that the catalog lacks, at most 16.
- The first start after an upgrade reads every index and one chunk of each file. This was not measured; reading the indexes took 20 s per TB in the upgrade from 0.1.
  A file whose tail is all zeros, such as a hole that 0.2 punched, costs that at each start.
- Recycling an indexed log file costs one directory sync and one synced write of 4 KiB, on the maintenance worker. A pack file keeps up to 4 KiB more garbage.
- A file's catalog entry has 4 more bytes, which 0.2 ignores. The version is unchanged.

**Later:** The tail shows neither punched holes nor a file that 0.2 recycled. [A start now detects a copy](backup-copy-is-trusted.md), and reads all of it.

**Test:** 11 cases of `TornCopyTest` fail without the fix. `IncompleteCopyTest` now also requires exact marks for a truncated file. The original reproduction read
600,000 of 600,000 records in 2 of 2 runs, one with padded files and one with files that changed during the copy, and recovery found all damage before each broker was ready.
