# Bad sectors in an empty store counted as a failed volume

**Status:** fixed.

**Found by:** the simulator, at seeds 63001491, 64001932, 64004407, 64004579 and 64004650.

**Symptom:** Status kept reporting a working disk as failed, and the broker took no replicas.

**Cause:** `DiskProbe` tests a directory with a write only if it has fewer files than a store with data. The origin marker gave an empty store a third file, and all three had bad sectors.

**Fix:** A directory of up to three files is tested with a write.

**Failed attempts:** None.

**Cost:** None.

**Test:** `UnverifiedCopyTest.countsVolumeOfEmptyStoreWithBadSectorsInAllFiles` and the five seeds failed without the fix. It was not run on real processes.
