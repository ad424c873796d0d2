# A mount point inside the data directory is neither pinned nor probed

**Status:** open

**Found by:** the model-run check of the disk fixes, by reading. Tests confirm both parts; they were not tried on real processes.

**Symptom:** If `segments-N` has its own volume, its failure goes unnoticed while the store is idle. If a volume is mounted there while the broker runs, the broker writes into it.

**Cause:** `DiskProbe` reads only files in the data directory itself, and `FileSystemDisk` pins and checks only that directory. By reading, the same holds for `raft/`.

**Fix:** None yet. The probe must read a file of each store and of `raft/`, and `FileSystemDisk` must pin each of these directories.

**Failed attempts:** No code was tried.

**Cost:** None.

**Test:** `UnverifiedCopyTest.reportsIdleStoreWhoseOwnVolumeIsUnreadable` and `ReplacedSubdirectoryTest` are expected to fail.
