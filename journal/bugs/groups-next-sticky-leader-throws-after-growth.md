# The next leader of a sticky Java group throws from `poll` after a topic has grown

**Status:** open.

**Found by:** the model-run group check.

**Symptom:** A topic grew from 3 to 6 ranges under five members, and then their leader closed. In 5 of 8 groups, the next leader kept throwing
`IllegalStateException: No more unfilled consumers to be assigned`. With `StickyAssignor`, no range was read; with `CooperativeStickyAssignor`, the former leader's
were not. Groups without growth or with `RangeAssignor` continued.

**Cause:** `ClassicMembership.handleHeartbeat` reports a range count only to the leader, so a member without an added range keeps its metadata for 5 minutes. As the
leader, it counts the added ranges that others own toward quotas that it computes without them. It never sends SyncGroup, on which `recordLeader` depends.

**Test:** `OutdatedRangeCountTest.disconnectsNextStickyLeaderBeforeItsFirstAssignmentAfterGrowth` is expected to fail. It shows that nothing makes the
next leader refresh its metadata, and does not run the assignor.
