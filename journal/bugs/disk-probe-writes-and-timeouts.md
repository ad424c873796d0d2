# The disk probe missed write failures, and summed its reads

**Status:** fixed.

**Symptom:** An idle broker whose disk failed every write counted as a healthy replica, so another one was "safe to stop". With 16 data loops and reads of 300 ms, 38% of the statuses reported hung disks.
A store on a mount point without `O_DIRECT` failed, with nothing in the log.

**Cause:** `DiskProbe` only read, and compared the time of all its reads with `storage.hung.timeout`. `FileSystemDisk` probed direct I/O only in the root.

**Fix:** Each probe also writes one block, to the subdirectories in turn, and stays with one that fails. The timeout applies to each operation. A failure is logged. A subdirectory on another device gets its own test of direct I/O.

**Rejected:** A write to every subdirectory in each probe: 17 file creations and syncs every 2 s. A permanent probe file: it would be the one readable file of an unreadable store.

**Cost:** One creation, synced write and deletion every 2 s. If each store has its own volume, a failure of writes takes up to 2 s per store to show.

**Test:** `IdleDiskFailureTest.reportsDiskThatFailsOnlyWritesUntilItRecovers`, `DiskProbeTest` and `MountedSubdirectoryTest` fail without the fixes. On real processes, 0 of 18 statuses reported hung disks.
