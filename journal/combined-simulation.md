# One simulated workload for features that meet

## Problem

Random faults lost no plain append, yet checks on real brokers found 32 losses and wrong answers, nearly all where two features meet. The simulator's transaction workload trimmed one topic and compacted another,
never lost a shard, and reached no limit. `bin/simulate --combined` runs the same producers, readers and checker with all of that on the same topics. The two seeds of `RandomTransactionTest` that were compared kept their trace hashes.

## What it finds

Later commits conflict with a `git revert` of each fix, so a scratch build disabled the deciding conditions instead. A seed counts only if it passes with the fix.

| Disabled fix | Condition | Result |
|---|---|---|
| Late version 1 batches | `TransactionValidator.validateOrigin`, and the comparison in `TransactionRetryGuard` | Found at 3 of 8 seeds, first at seed 3: two records at one offset |
| Aborts of a trimmed segment | The unlisted interval in `SealedTransactions.listAborts`, and the start offset in `SegmentLocator` | Found at 4 of 43 recovery seeds from 2001, first at 2001: an aborted record is read after compaction and a recovery |
| Pending offsets in listings | `GroupEntry.countUsedRanges` | Found at 2 of 3 seeds, first at seed 1: a fetch of all topics lacks a commit |
| Pending offsets in fetches | The refusal in `PendingOffsetResolver` | **Missed** in 12 fault seeds |
| Unproven commands in a recovery | `UnprovenCommands.isSafe` | **Missed** in 48 recovery seeds from 3001, although they applied 9 uncommitted seals. `DeposedLeaderRecoveryTest` fails with the same change. |
| One clock in a recovery | The maximum in `ShardInventory` | **Missed** in 24 recovery seeds |

The rows for batches, offsets and the clock are from the first version of the workload, whose seeds differ. The remaining parts of those fixes were not tried.
The checker cannot see an uncommitted trim or delete that a recovery applies, because a request without a response may take effect.

## What failed

- The first version missed the trimmed aborts in 40 seeds. With eight keys, compaction soon superseded every aborted record, and the next trim hid what a recovery had reverted.
  Most compacted topics now have 2,000 keys, trims usually pause from 6 s before a loss, and readers rewind after it.
- A partition at a random time left the deposed leader no uncommitted seal in the 43 seeds that counted them, and a partition when the segment froze did no better. Register commands come first. The partition now follows the proposal itself.
- Destroying a broker's Raft journal hits all its shards, so 13 of 14 losses also lost the transactional ids, which excuses torn transactions. A third of the losses now delete only one shard's snapshot.

## What the seeds showed

| Symptom | Cause |
|---|---|
| AddPartitionsToTxn and EndTxn of existing ids got `POLICY_VIOLATION`, and TxnOffsetCommit `INVALID_REQUEST`, at 6 of 12 limit seeds | Full registers refused existing ids. The symptoms ended with the rule that [finishing needs no room](../docs/internals/rules/limits.md). |
| An id wrote nothing after the load, at 2 of 16 limit seeds | By reading, the documented limit of 64 abort intervals, since the load's ids still filled the registers. The workload now frees them. The producer's error said only that the range "still awaits the register". |

Of 216 further seeds from 3001, four failed. The aim of 10,000 was not reached.

| Seeds | Symptom | Cause | Status |
|---|---|---|---|
| 3075 | The status named full registers after the load. | The workload freed the ids only if one new id was refused, and that one had shards with room. | Fixed in the workload |
| 3107, 3171 | `state_bytes` reached 1.9 and 1.4 times `state.bytes`, with 0.7 and 1.1 MB of groups. | Only `group.memory.bytes` refuses groups, and these seeds leave it at 64 MiB. The description of `state.bytes` says that it refuses them too. | [Fixed](bugs/groups-exceed-state-limit.md) |
| 3213 | A version 1 batch got `OUT_OF_ORDER_SEQUENCE_NUMBER` in a recreated topic. | A late batch of an earlier transaction had set the sequence. | [Fixed](bugs/late-batch-joins-transaction-in-recreated-topic.md) |

## Cost

A warm JVM runs about 0.5 seeds per second on four shared cores, and its profile is flat. So 10,000 seeds need about 45 minutes of 32 cores, by extrapolation.
