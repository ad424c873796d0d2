# A restore over a directory that had run from another backup served other topics' records

**Status:** fixed, unless the second backup is of 0.1 or 0.2, which have no origin marker.

**Found by:** the model-run check of the restore fixes.

**Symptom:** In 3 of 4 runs, a consumer received another topic's records, and repair stalled.

**Cause:** Both runs reuse segment numbers and offsets. The earlier run's pack file had a higher number, and so superseded the backup's.

**Fix:** A store with two origin markers refuses to open, changes nothing, and asks for a restore into an empty directory.

**Failed attempts:** Deleting the pack files that the catalog does not name passed two real runs, but damaged an intact replica in a unit test.

**Cost:** None.

**Test:** `RestoredStoreTest.refusesBackupOverDirectoryThatHasRunFromAnother`.
