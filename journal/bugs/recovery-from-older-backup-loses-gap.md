# A second recovery from an older backup continued below the consumers

**Status:** fixed

**Found by:** the model-run check of backups.

**Symptom:** A range that was not written after a recovery with gaps continued at its last record. Its consumers had crossed the gap, and skipped the new records.

**Cause:** Only a later segment showed the gap.

**Fix:** The shard map shows that a recovery has followed the source. A range without a replica from that recovery gets one gap per generation in between.

**Cost:** Such a range also gets the gap if the earlier recovery had left none.

**Test:** `RecoveryEvidenceTest.continuesAfterGapOfRecoveryThatBackupPredates`.
