# A Kafka member's delayed commit overwrote its later one

**Status:** fixed

**Found by:** the model-run history check.

**Symptom:** A connection stalled, the client repeated commit 5 on a new one and committed 10, and the late bytes set the offset back to 5.

**Cause:** Kafka's commits have no sequence, and the connection's ticket was checked only for commits without a member.

**Fix:** `MemberCommitOrder` refuses a commit on a connection older than the member's newest, and the broker closes it. A snapshot carries the age of
the member's last commit, so the rule also holds across coordinators. `MemberConnections` applies the same rule to joins, leaves and KIP-848
heartbeats, whose late copies restored an old subscription or replaced a static member.

**Failed attempts:** None was built. Refusing every connection that predates a move was rejected: sarama and KafkaJS commit on the connection of their
fetches. For such libraries, the first commit on the connection is compared with the move, so a late copy that is its connection's first commit passes
if the group has meanwhile been on another coordinator.

**Cost:** One retry for a member that returns to an old connection, or whose group comes from a broker of release 0.2. Up to a sixteenth of
`group.memory.bytes` for the connections.

**Test:** `DelayedGroupRequestTest.refusesMemberCommit*` and `keeps*FollowsDelayedJoin` failed without the fix. The original reproduction passes.
