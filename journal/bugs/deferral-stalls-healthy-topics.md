# A deferred rebalance stalled healthy topics

**Status:** fixed for cooperative members; open for eager ones

**Found by:** reading the cost of [the deferral](rebalance-in-shard-outage-skips-latest.md), which breaks G4.

**Symptom:** While any classic member owned a range of an unavailable topic that had a range with neither a commit nor a start, the group did not rebalance. The committed healthy ranges of a member that had left stayed unread.

**Cause:** The deferral applied to every classic member and to the whole topic, and nothing but the end of the outage could make a position known.

**Fix:** It now applies only where a position would be lost.

| Case | Change | Test in `ShardOutageClientsTest` |
|---|---|---|
| The owner is cooperative, and keeps its position while it joins | No deferral. `RetainedRangePinner` leaves the range with it, since the leader's assignor might move it. | `rebalancesCooperativeGroupAndLeavesUnknownPositionWithItsOwner` |

## Failed attempts

An eager member drops its positions, so it needs the first record under `earliest`, and the old end under `latest`. Both send the same requests to the coordinator.

| Option | Result |
|---|---|
| Take a refused commit at or beyond the range's end at its assignment as proof that the member needs nothing before it, and store that end (fe09361e) | Undone after the model-run review of changed tests. The commit was finally refused, yet its offset was stored, so an `earliest` member that commits before it processes skipped records. |
| Return an out-of-range offset that encodes the old end. The member's fetch then marks its own connection, on which its ListOffsets reveals the policy. | It guesses nothing, but librdkafka commits only offsets above the one that it has fetched. With 2^62 as the committed offset, librdkafka 2.0.2 reset, read 10 records and committed none of them. `committed()` would also show that number to applications. |
| Answer the member's ListOffsets with the old end, by its host and client id | Not built. It guesses, and gives other clients a wrong end. |
| Use the refused offset itself | Not built. A `latest` member that commits before it processes would lose that batch. |
| Answer "no offset" in the outage, so that `latest` applies at once | Not built. A range without an active segment has no end while its shard is down, and its waiting records are appended before the member's retry. |
| Rebalance only the other members | Not built. The ranges of a member that has left can go only to members that join, which are the ones at risk. |
| Return the first record | Not built. A `latest` member would read the whole history. |

So one of the two must give way for such a range, and the group waits instead of skipping records.
