# DeleteRecords empties a compact-only topic

**Status:** fixed. **Found by:** the model-run check that followed the documents as a user.

**Symptom:** `kafka-delete-records.sh` with offset -1 removed 100 of 100 keys of a topic with `cleanup.policy=compact`. Kafka 4.4 answers `POLICY_VIOLATION`, so a purge job that is harmless there destroyed changelogs here.

**Cause:** The handler passed every partition to the native trim, which has no such rule.

**Fix:** `DeletionHandler` refuses a topic whose stored policy lacks `delete`. The rule is not in the shard, because `seglog topic trim` names one range and offset, is documented for every topic, and is the way to free a compacted range at a quota.

**Test:** `RecordRulesTest.deletesRecordsOnlyIfCleanupPolicyIncludesDelete` failed without the fix.
