# A recovery lacks what only the lost log or a missing broker had

**Status:** fixed for names, range counts and deletions, as far as a [topic log](../topic-logs.md) has them; otherwise open

**Found by:** reading the documents, which stated these as limits.

**Symptom:** After a recovery, deleted topics return, and offsets and configs revert. A later topic can lose its name and its empty last ranges. Records that only a returning broker holds are not served.
After the recovery of two acceptors, a committed transaction of which no range remembers a marker is aborted.

**Cause:** Each case has two histories that leave the same disks, or would need a new stored format.

| Case | Why it stays |
|---|---|
| A deleted topic returns if no running broker has its tombstone | A topic that was deleted after the source and one whose records have all expired both have no replica. |
| Offsets and configs revert | A later commit or change and none leave the same replicas. |
| Records of a returning broker | Consumers may have crossed the gap in which they lie, and would miss them or get them out of order. [Serving them](#records-in-a-gap) would give wrong answers instead. |
| A majority behind a partition acknowledges appends | It cannot tell a recovery on the other side from an ordinary partition, in which it must serve. |
| A commit that two recovered acceptors had | To the third, a missed commit and an open transaction are equal. Only a marker in some range tells them apart, for which [the id's first use searches](recovered-register-aborts-committed-transaction.md). |

**Fix:** None for these. What is not served stays on disk, also [through a decommission](decommission-deletes-unlisted-replicas.md), and the report lists each kind of loss.

**Test:** Expected to fail: `UnlistedReplicaTest.servesRecordsOfReturnedBrokers` and `TransactionRecoveryTest.keepsCommitWithoutMarkerThatOnlyTwoRecoveredAcceptorsHad`.

## Records in a gap

Once the recovery has ended, a consumer may have read a later record and committed its offset. Each way to serve the returned records then breaks another guarantee. None was built.

| Option | What it breaks |
|---|---|
| List them at their own offsets | Two reads of the same offsets differ, and every group that has passed them skips them silently. The range's list of aborts was rebuilt without them, so `read_committed` could get aborted records. |
| Append them at the end | They follow later records of their keys, so compaction keeps the older value. A producer's unacknowledged batch, which it has sent again, is stored twice. |
| List them only while nothing follows the gap | A consumer crosses an empty gap too, by its end offset, and no broker records that. |
| Keep the range closed until the broker returns | That is the state before the recovery, which the operator has ended with `--accept-data-loss`. The broker that returns and the one that never does are equally silent. |

Serving them under another topic's name would break nothing, but is a feature, and no consumer of the original topic would get them.
