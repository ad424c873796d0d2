# A fenced Java member's commit stalled its group, and was then stored

**Status in 0.3:** fixed while a new coordinator awaits the members, and for 5 minutes after a recreation that the group has noticed; open otherwise in a group that is empty.

**Status in 0.4:** Fixed for a deleted topic's id; otherwise shared with Kafka (W6 of [the known losses](../known-losses.md)).

**Found by:** the model-run client check.

**Symptom:** After a coordinator's crash, `commitSync` of a KIP-848 member blocked for about 55 s in 5 of 10 groups, and then succeeded (GRP-3, GRP-5).
If the topic was recreated meanwhile, the commit applied to the new topic, and the group skipped 310 to 350 of its 1,000 records.

**Cause:** A fenced Java member keeps its member id, but commits with epoch -1, like a consumer with manual assignment. The coordinator refused that retryably for the 45 s in which it
waits for earlier members. The member cannot join again until `commitSync` returns, so it waited for itself.

**Fix:** During that wait, and while the topic has a restart mark, a Java commit with a member id and no epoch fails with `UNKNOWN_MEMBER_ID`. Kafka, which would still have the members, gives the same error.

**Failed attempts:** A refusal only during the wait was not enough, because a recreated topic awaits no members: with a recreation during a batch of 15 s, 4 of 16 groups still skipped 114 records.
Refusing every such commit was rejected: a consumer that calls `unsubscribe` and then `assign` sends the same request, which Kafka and 0.2 accept in an empty group.
So does a member that exceeded `max.poll.interval.ms`, and both have sent the same leave. A removed member can therefore still commit while its group is empty, as on Kafka.

**Cost:** `commitSync` throws `CommitFailedException`, as it already did if it preceded the fenced heartbeat. It also does so in those periods for a former member that has changed to manual assignment.

**Test:** `ExternalCommitTest.refusesCommitOfFencedJavaMemberWhileMembersAreAwaited` and `refusesCommitOfFencedJavaMemberToRecreatedTopic` failed without the fix. With real clients, 16 of 16 groups then read all records in both cases, and the stall was gone.
`refusesCommitOfFencedJavaMemberOfEmptyGroup` is expected to fail.
