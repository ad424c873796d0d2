# One damaged journal block made all of a broker's shard replicas incomplete

**Status:** fixed, unless no intact log is as up to date as the damaged ones were

**Found by:** the project's journal (raft.md).

**Symptom:** One damaged block on each of two brokers stopped all shards for good.

**Cause:** The replay stopped at the block, and could not tell which shards it held.

**Fix:** Each block names its sequence and the shards of its predecessor. `JournalReplay` continues after one damaged block, and marks only those shards.

Each block also repeats the hard state and last position of its predecessor's records. A voter with a damaged block or snapshot thus keeps its term and vote, and stores where its log ended.
Its vote counts as `RECOVERING` for a candidate that is at least that up to date, because its intact log would have given the same vote. Its responses to a leader always count:
they depend on no lost entry, and check-quorum would otherwise interrupt each long snapshot transfer.

Each write of entries also stores the commit position as the vote floor. Without that, the model-run check of this fix lost a topic when one voter of three was restored, one damaged and one lagging.
That exceeds the tolerated faults, and the newest commits are still unprotected then.

**Failed attempts:** None. An earlier argument that no election is safe assumed that the disks keep no evidence of a lost entry; the summaries are that evidence.
Rejected on paper: raising the vote floor to the log's end. A damaged former leader with an uncommitted entry would refuse every candidate, and block the fallback quorum.

**Open:** With damage on half of its voters, a shard still stays down in these cases.

- Every copy of an entry is damaged. No election is safe then.
- The intact voter lags, and the entries that it lacks follow the damaged blocks. The replay discards those. Using them needs a transfer of entries between voters without a leader, which was not built.
- The damage includes the journal's header, its last block or consecutive blocks, or 0.2 wrote the journal. No summary exists then.

**Cost:** A hard state and its summary in each record, an estimated 100 bytes. Earlier releases ignore the new fields, so the version is unchanged.

**Test:** The two `recovers` tests of `JournalDamageTest` fail without the fix. `DamagedLogTest` has the rules, and an expected failure for the second open case.
`RaftSimulationTest.staysSafeWhenAnyMembersLoseEntries` passed 10,000 seeds. Three real brokers, two of them with an overwritten block of the only shard, became ready and served all records.
