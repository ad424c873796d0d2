# A recovery did not count lost disks that were decommissioned

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** After a recovery from a backup, one range reused 50 offsets, and another hid 50 stored records.

**Cause:** The member table did not tell a directory that a decommission had emptied from one that was lost first, and the recovery omitted both. From a log, it counted no lost directory that the log did not name.

**Fix:** `LostStorage.emptied` marks the former. Every other excluded directory counts as missing, for every source. A log that may lag is also as weak a proof of deleted segments as a backup.

**Cost:** After two lost disks in the life of a cluster, or two decommissions before 0.5, every recovery leaves gaps.

**Test:** `RecoveryEvidenceTest.countsLostDisksThatSourceDoesNotNameButNoEmptiedOnes`.
