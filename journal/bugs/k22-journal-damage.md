# One damaged journal block made all of a broker's shard replicas incomplete

**Status in 0.3:** fixed, unless an entry has no intact copy or no summary survives

**Status in 0.4:** Fixed by `shard recover` (L11 of [the known losses](../known-losses.md)).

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
- No summary follows the damage: 0.2 wrote the journal, the trailer is damaged too, or consecutive blocks near the end are damaged on a broker with over 32 shards. The voter cannot prove its term and vote then.

**Second fix:** A replay keeps the entries after the damage as fragments. Without a leader, `LogFetcher` copies the gap from [a log that reaches a fragment](raft-fetch-replaces-only-intact-entry.md), and attaches a fragment at a shared position, which proves equal prefixes.
Cumulative summaries in each block and after the end marker cover consecutive blocks and the last one. The marker's checksum replaces a damaged header's salt.
Rejected on paper: a second journal file, which doubles the writes and shares the disk's faults.

**Cost:** A hard state and its summary in each record, an estimated 100 bytes. Up to an estimated 2 KiB of cumulative summaries per block and end marker, mostly in sector padding. Earlier releases ignore the new fields and messages, so the version is unchanged.

**Test:** The `recovers` tests of `JournalDamageTest` fail without the fixes. `DamagedLogTest` has the rules, and `RaftSimulationTest.staysSafeWhenAnyMembersLoseEntries` checks safety.
`electsNoLeaderWithoutEntryThatDamagedVoterKnewAsCommitted` now damages the committed entry itself. Its former damage is repairable, as `recoversCommitsThatOnlyDamagedVoterHas` shows.
