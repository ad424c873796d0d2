# A deferred rebalance stalled healthy topics

**Status:** fixed for cooperative members, and for eager ones that try to commit; open for an eager member's range without new records or without commits

**Found by:** reading the cost of [the deferral](rebalance-in-shard-outage-skips-latest.md), which breaks G4.

**Symptom:** While any classic member owned a range of an unavailable topic that had a range with neither a commit nor a start, the group did not rebalance. The committed healthy ranges of a member that had left stayed unread.

**Cause:** The deferral applied to every classic member and to the whole topic, and nothing but the end of the outage could make a position known.

**Fix:** It now applies only where a position would be lost.

| Case | Change | Test in `ShardOutageClientsTest` |
|---|---|---|
| The owner is cooperative, and keeps its position while it joins | No deferral. `RetainedRangePinner` leaves the range with it, since the leader's assignor might move it. | `rebalancesCooperativeGroupAndLeavesUnknownPositionWithItsOwner` |
| No remaining member owns a range without a position | No deferral | `rebalancesAfterLeaveOfOnlyOwnerOfUnknownPosition` |
| The owner has tried to commit the range in the outage | `ResumeOffsets` keeps the range's end at its assignment. A refused commit at or beyond it shows that the member needs nothing before it, under any policy. That end is stored with the members, and committed when the shard returns. | `rebalancesAndResumesRangeOnceItsOwnerHasTriedToCommitBeyondEarlierRecords`, `replacesNoCommitByResumeOffset` |

The last one also keeps the position if the owner then joins again by itself, or leaves the range to another member.

`refusesCommitRetryablyWhileRebalanceWouldLosePosition` committed the range's end, which now reveals the position. It commits an earlier offset, and asserts the same.

**Cost:** One read of the end per non-empty range without a position, when a Kafka member first fetches its offsets. An `earliest` member that commits before it processes, and whose first commit of a range covers all earlier records and meets the outage,
does not get those earlier records again if it then loses the range. A coordinator that takes over in the outage has no ends, and defers as before.

## Failed attempts

An eager member drops its positions, so it needs the first record under `earliest`, and the old end under `latest`. For a range that it has not tried to commit, both send the same requests to the coordinator.

| Option | Result |
|---|---|
| Return an out-of-range offset that encodes the old end. The member's fetch then marks its own connection, on which its ListOffsets reveals the policy. | It guesses nothing, but librdkafka commits only offsets above the one that it has fetched. With 2^62 as the committed offset, librdkafka 2.0.2 reset, read 10 records and committed none of them. `committed()` would also show that number to applications. |
| Answer the member's ListOffsets with the old end, by its host and client id | Not built. It guesses, and gives other clients a wrong end. |
| Use the refused offset itself | Not built. A `latest` member that commits before it processes would lose that batch. |
| Answer "no offset" in the outage, so that `latest` applies at once | Not built. A range without an active segment has no end while its shard is down, and its waiting records are appended before the member's retry. |
| Rebalance only the other members | Not built. The ranges of a member that has left can go only to members that join, which are the ones at risk. |
| Return the first record | Not built. A `latest` member would read the whole history. |

So one of the two must give way for such a range, and the group waits instead of skipping records.
