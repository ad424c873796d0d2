# K29: groups of sarama 1.22 need workarounds

**Status:** the commit is fixed. The dialing is a defect of the client, which no broker can change.

**Found by:** the project's own journal and test runs.

**Symptom:** Its default commit is refused. After one crash, it also dialed the dead coordinator for 2 minutes, until the run ended.

**Cause:** It commits with OffsetCommit version 1 unless `Consumer.Offsets.Retention` is set, and Kafka's message classes begin at version 2. It refreshes its
coordinator only after a commit's response, so no response of another broker can change its cache. See [group-handover.md](../group-handover.md).

**Fix:** `LegacyOffsetCommit` decodes version 1, and the request is then handled as version 2. The sarama member of `dev/check-group-moves` no longer sets a
retention.

**Failed attempts:** None.

**Cost:** The commit timestamp of version 1 is ignored, like the retention of version 2.

**Test:** `ClassicCompatibilityTest.supportsDefaultCommitVersionOfOldSarama` failed without the fix, and `storesCommitOfVersion1` sends such a commit. The
dialing has no test, because it happens inside the client.
