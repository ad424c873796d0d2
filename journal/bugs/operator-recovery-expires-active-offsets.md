# A recovery from an old backup expired the offsets of active groups

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** A group lost its offsets within 3 s, and skipped 100 of 100 records.

**Cause:** The entries kept the backup's expiry time, although later commits had renewed them.

**Fix:** The recovery restarts the retention of every entry.

**Test:** `RecoveryEvidenceTest.restartsRetentionOfOffsetsInOldBackup`.
