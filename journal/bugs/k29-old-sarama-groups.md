# K29: groups of sarama 1.22 need workarounds

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** Its default commit is refused. After one crash, it also dialed the dead coordinator for 2 minutes, until the run ended.

**Cause:** It commits with OffsetCommit version 1 unless `Consumer.Offsets.Retention` is set, and Kafka's message classes begin at version 2. It refreshes its
coordinator only after a commit's response, so no response of another broker can change its cache. See [group-handover.md](../group-handover.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ClassicCompatibilityTest.supportsDefaultCommitVersionOfOldSarama` is marked as expected to fail. It shows the missing version. The dialing has no
test, because it happens inside the client.
