# A start error advises deleting recoverable records

**Status:** fixed. **Found by:** the model-run check that followed the documents as a user.

**Symptom:** After the loss of their Raft files, all brokers advised emptying the whole data directory. That deletes every copy, although `shard recover` keeps 100 of 100 records.

**Cause:** One message served the mount points of both `raft` and the stores.

**Fix:** For `raft`, it says to remove only that directory, and names `shard recover`. No message of `IdentityFile` advises a deletion any more: a new disk is another directory, and the old files stay until the status is healthy.

**Test:** `UnmountedSubdirectoryTest.advisesStepsThatKeepRecordsIfVolumeIsLost` failed without the fix.
