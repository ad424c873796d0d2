# A broker accepted the store of another data loop

**Status:** fixed

**Found by:** the model-run operator check of the recovery fixes.

**Symptom:** With two volumes mounted at each other's paths, the brokers sealed the active segments as empty, and lost 100 of 100 records.

**Cause:** Nothing in a store named its data directory or its loop.

**Fix:** Each subdirectory gets an owner file with the storage id and its own name. A store of an earlier release has none, so the ranges of its replicas must belong to its loop before it gets one.
The file also shows a backup of an earlier release that was restored over a used directory, which [could serve wrong records](restore-over-other-run-mixes-records.md).

**Cost:** One file of 4 KiB per subdirectory. Another broker's store of the same loop is still accepted at the first start after the upgrade.

**Test:** `WrongVolumeTest.refusesExchangedStores`, `WrongVolumeTest.refusesStoreOfOtherBroker` and `UnmountedSubdirectoryTest.refusesBackupOfEarlierReleaseOverUsedDirectory`.
