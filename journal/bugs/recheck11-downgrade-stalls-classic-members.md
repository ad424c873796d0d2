# A classic member lost its partitions, and its group stalled, when two KIP-848 members left together

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** In 16 of 16 groups, a classic librdkafka member got `ILLEGAL_GENERATION` after two KIP-848 members had closed. Its last commit was refused, and nobody read for 42 to 45 s.

**Cause:** The first leave raises the group's epoch. The second converts the group to the classic type with that epoch as its generation, although the classic member still has a lower one.
After the error, librdkafka joins under a new member id, and the rebalance waits a session timeout for the old one.

**Fix:** `GroupStateMachine` keeps the members' epochs from the conversion. While the resulting rebalance awaits joins, no range gets a new owner, so a member's epoch counts as the
generation. Its heartbeat and sync get `REBALANCE_IN_PROGRESS`, and its commit succeeds. Any other outdated epoch is still refused.

**Failed attempts:** None was built. Removing the old member id, as for a fenced Streams member, would end the stall but still refuse the commit. Disabling the conversion would ignore the
members' own assignor until the group is empty.

**Cost:** One map entry per member during that rebalance. A group's snapshot includes the map.
A [static replacement](recheck12-static-replacement-leaves-ranges-unread.md) was fixed separately.

**Test:** `GroupConversionTest.keepsClassicMemberThatMissedEpochsBeforeConversionToClassicType` failed without the fix, and `refusesOutdatedEpochsAfterConversionToClassicType` checks the fence.
In the original reproduction, 0 of 16 groups stall. `keepsClassicMemberIfCoordinatorMovesAfterConversionToClassicType` failed without the map in the snapshot.
