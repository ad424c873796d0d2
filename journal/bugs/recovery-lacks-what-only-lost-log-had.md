# A recovery lacks what only the lost log or a missing broker had

**Status:** open

**Found by:** reading the documents, which stated these as limits.

**Symptom:** After a recovery, deleted topics return, and offsets and configs revert. A later topic can lose its name and its empty last ranges. Records that only a returning broker holds are not served.
After the recovery of two acceptors, a committed transaction can be aborted in the ranges that have no marker yet.

**Cause:** Each case has two histories that leave the same disks, or would need a new stored format.

| Case | Why it stays |
|---|---|
| A deleted topic returns | A topic that was deleted after the source and one whose records have all expired both have no replica. |
| Offsets and configs revert | A later commit or change and none leave the same replicas. |
| Name and range count | No data directory stores them. A descriptor per topic in each store would fix it, and was not attempted. |
| Records of a returning broker | Consumers may have crossed the gap in which they lie, and would miss them or get them out of order. Serving them to others needs gaps of any size in the snapshot, which was not attempted. |
| A majority behind a partition acknowledges appends | It cannot tell a recovery on the other side from an ordinary partition, in which it must serve. |
| A commit that two recovered acceptors had | To the third, a missed commit and an open transaction are equal. Only a marker in some range tells them apart. A search of all ranges for it was not attempted. |

**Fix:** None. What is not served stays on disk, also [through a decommission](decommission-deletes-unlisted-replicas.md), and the report lists each kind of loss.

**Test:** Expected to fail: `RecoveryEvidenceTest.revivesNoTopicThatWasDeletedAfterBackup`, `RecoveryEvidenceTest.keepsNameAndRangeCountOfLaterTopicAfterRestarts`,
`UnlistedReplicaTest.servesRecordsOfReturnedBrokers` and `TransactionRecoveryTest.keepsCommitThatOnlyTwoRecoveredAcceptorsHad`.
