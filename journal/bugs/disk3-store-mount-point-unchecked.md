# A mount point inside the data directory is neither pinned nor probed

**Status:** fixed

**Found by:** the model-run check of the disk fixes, by reading. Tests confirm both parts. The fix was also tried with a real late mount.

**Symptom:** If `segments-N` has its own volume, its failure goes unnoticed while the store is idle. If a volume is mounted there while the broker runs, the broker writes into it.

**Cause:** `DiskProbe` reads only files in the data directory itself, and `FileSystemDisk` pins and checks only that directory. By reading, the same holds for `raft/`.

**Fix:** The probe also reads a file of each store and of `raft/`. `FileSystemDisk` resolves paths from an open descriptor of each, and the broker exits once one is replaced.
A start on the empty mount point of one had the same cause: it created an empty store under the old storage id. That start is now refused.

**Failed attempts:** Reads alone took two bad sectors in an empty store for a failed volume (simulator seed 7). In an empty store, a synced write of `probe.tmp` now decides.

**Cost:** One descriptor and one read every 2 s per subdirectory, and one `stat` per operation by path. Free space is still measured on the data directory's own volume.

**Test:** `UnverifiedCopyTest.reportsIdleStoreWhoseOwnVolumeIsUnreadable` and `ReplacedSubdirectoryTest` fail without the fix. `UnmountedSubdirectoryTest` covers the start.
