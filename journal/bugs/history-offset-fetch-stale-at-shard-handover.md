# A fetch returned the offset before a finished transaction

**Status:** fixed in 0.5.

**Found by:** the model-run check of histories. The case of silent registers was a documented exception.

**Symptom:** Without `require_stable`, 3 to 8 of about 3,000 fetches during a graceful stop returned the previous offset. So did any fetch while the id's shards were silent for 1 s.

**Cause:** `PendingOffsetResolver` ignored a refused proposal, a failed read of the register and its own timeout, and the shard answered from its unchanged state.

**Fix:** The fetch succeeds only if each pending transaction was read as undecided, or its end was applied. Otherwise it fails retryably. A lost outcome counts as undecided, because the reset that repairs it begins with a fetch.

**Failed attempts:** The first test drained brokers under a loop of commits and fetches, and passed without the fix: the simulated handover is shorter than a fetch. The test now moves the handover across one fetch in steps of 1 ms.

**Cost:** While two shards of an id are down, the offsets of a group and topic in which it has a pending one cannot be fetched, in any range.

**Test:** `PendingOffsetsTest.fetchSeesCommitDuringHandoverOfShard` and `refusesFetchWhileOutcomeIsUnreadable` failed without the fix.
