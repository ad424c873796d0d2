# A classic group without topics loses its generation when its coordinator crashes

**Status:** fixed.

**Found by:** the model-run reports check.

**Symptom:** The next coordinator answers `UNKNOWN_MEMBER_ID`. Two workers of Kafka Connect 4.4.0 joined again, and their generation fell from 12 to 1. No task
moved, but workers that join further apart were not tested.

**Cause:** `CopySender` sends no copy of a group without subscribed topics, because no shard could tell whether that copy is current.

**Fix:** Such a group is copied too. A stale copy only makes the members of a later generation join again, but it must not admit a commit, so a restored
member's commit before its next join discards the group. When two brokers hold the group after a partition, the later generation wins.

**Failed attempts:** None.

**Cost:** If the coordinator crashes between a LeaveGroup and the message that discards the copy, the departed member returns until its session times out.

**Test:** `CoordinatorLossTest.keepsConnectGenerationIfCoordinatorStaysDown` failed without the fix. `refusesCommitOfMemberRestoredWithoutTopics` and
`keepsLaterConnectGenerationAfterIsolatedCoordinatorReturns` cover the guards.
