# The next leader of a sticky Java group throws from `poll` after a topic has grown

**Status:** fixed.

**Found by:** the model-run group check.

**Symptom:** A topic grew from 3 to 6 ranges under five members, and then their leader closed. In 5 of 8 groups, the next leader kept throwing
`IllegalStateException: No more unfilled consumers to be assigned`. With `StickyAssignor`, no range was read; with `CooperativeStickyAssignor`, the former leader's
were not. Groups without growth or with `RangeAssignor` continued.

**Cause:** `ClassicMembership.handleHeartbeat` reports a range count only to the leader, so a member without an added range keeps its metadata for 5 minutes. As the
leader, it counts the added ranges that others own toward quotas that it computes without them. It never sends SyncGroup, on which `recordLeader` depends.

**Fix:** When a topic's range count rises, the coordinator marks each classic follower, and a handover keeps the marks. A marked Java member's connection closes after its next heartbeat, which makes it refresh its
metadata. If it becomes a sticky leader first, the connection closes instead of its JoinGroup response. Doing that to every new leader needs no marks, but was not built: it adds polls without heartbeats to each change of leader.

**Cost:** One reconnection per Java member and growth, at which an asynchronous commit may fail. One more field in `MemberSnapshot` and `ClassicHeartbeatResponse`.

**Test:** `OutdatedRangeCountTest.disconnectsNextStickyLeaderBeforeItsFirstAssignmentAfterGrowth` and `disconnectsNextStickyLeaderOnceIfItJoinsWithoutHeartbeat` failed without the fix.
In the reproduction with the Java client, 0 of 16 sticky groups threw or left a range unread.
