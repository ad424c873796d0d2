# One damaged journal block made all of a broker's shard replicas incomplete

**Status:** fixed for the shards that have no record in the block; open for a shard whose own records are damaged on half of its voters

**Found by:** the project's journal (raft.md).

**Symptom:** One damaged block on each of two brokers stopped all shards for good.

**Cause:** The replay stopped at the block, and could not tell which shards it held.

**Fix:** Each block names its sequence and the shards of its predecessor. `JournalReplay` continues after one damaged block, and marks only those shards.

**Failed attempts:** None. For the open part, the intact voter cannot prove that it has every committed entry, so electing it could lose one. Only a second copy of the
journal and the snapshots would help, at twice their writes. That was not built.

**Why no election is safe:** Voters A and B have lost the block, and C is intact. In one history, A and B committed an entry that never reached C; in another, that entry never existed.
The readable bytes of all three disks are equal in both, so a rule that elects C in the second also does in the first, and loses an acknowledged change. The other damaged
copy cannot supply the bytes in general, because a bad sector returns none.

**Cost:** A few bytes per block. Earlier releases ignore both fields, so the version is unchanged.

**Test:** `JournalDamageTest.recoversWhenEachBrokerHasDamagedBlockOfAnotherShard` fails without the fix. `recoversShardWhoseRecordsAreDamagedOnTwoOfThreeVoters` is
expected to fail.
