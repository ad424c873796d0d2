# After a restore of two brokers, the recovery left their ranges blocked

**Status:** fixed

**Found by:** the model-run check of the recovery fixes.

**Symptom:** Two or all brokers started with `--restored`. `shard recover` timed out, and each range with an active segment needed its own `seal-unclean`.

**Cause:** The recovery kept a segment active if all of its replicas were examined. [Restored replicas count as lost](ops-restoring-lost-voter-deletes-records.md) in a fence quorum, which tolerates only one.

**Fix:** The recovery ends such a segment with its longest replica and a gap, also if no replica has a record of it, or if one is restored and another damaged.

**Not chosen:** Resuming without the command, as 0.4 did. It would acknowledge the offsets from after the backups again. Complete copies of stopped brokers need no `--restored`, and resume by themselves.

**Limit:** A segment of which no examined replica has a record still waits for a missing directory. If that one is lost and another is restored, the range needs `seal-unclean`.

**Test:** `RestoredVoterTest.servesEveryRangeAfterRecoveryFromRestoredDirectories`, `ShardRebuilderTest.endsActiveSegmentIfRestorePreventsFenceQuorum`.
