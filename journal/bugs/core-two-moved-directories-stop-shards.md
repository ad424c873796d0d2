# Moving two of three data directories stopped every shard

**Status:** fixed

**Found by:** the model-run operator check of the recovery fixes.

**Symptom:** After a graceful stop and `cp -a` of two directories, no shard had a quorum, although nothing was lost. Release 0.4 resumed.

**Cause:** [The fix for restored voters](ops-restoring-lost-voter-deletes-records.md) accepted detected copies only if every voter was one.

**Fix:** A copy is accepted once every voter has answered, none has lost its log, and no voter on original files is ahead of the newest copy. Such a voter omits the uncommitted entries of its own
leadership, which it may have appended after the others stopped, but not another member's `Rejoin`, which proves that this one has run. [A later fix](recovery-moved-majority-stops-five-voters.md) narrowed that to commits and the `Rejoin` entries of copies.

**Not chosen:** The survivor's commit position alone misses its last entry, which can be the only sign that a broker ran after its backup.

**Open:** Two backups that were taken after the third voter stopped leave the same three disks as a move, whatever was written later. Only `--restored` tells them apart
(`RestoredVoterTest.detectsUndeclaredRestoreOfBackupsFromAfterSurvivorStopped`, expected to fail). The case of two undeclared restores in `needsRecoveryIfMajorityIsRestoredOrEmpty` had exactly that history,
so it now lets the survivor see one restart.

**Test:** `RestoredVoterTest.resumesAfterMajorityOfDirectoriesHasMoved`.
