# Recreating a topic stopped a Kafka Streams job

**Status:** fixed

**Found by:** the model-run check of the group fixes.

**Symptom:** A job entered `ERROR` within 6 s after its input topic was recreated, or its repartition topic deleted. Release 0.2 was not affected.

**Cause:** The fix of `kafka-commit-lands-in-recreated-topic` removed the topic from one assignment, and refused its commits with
`REBALANCE_IN_PROGRESS`. Streams treats that error as fatal, and expects its partitions to match the tasks in the assignment.

**Fix:** A member with the protocol `stream` gets `ILLEGAL_GENERATION` for heartbeats and for commits of the deleted topic, which makes it drop its
positions. Its assignment is not modified for the deletion. It stays fenced until it joins without owning the topic. Those commits have succeeded since
[client5-pattern-streams-dies](client5-pattern-streams-dies.md).

**Failed attempts:** None was built. Using that error for all classic members was rejected: they would lose their uncommitted progress in other topics.

**Cost:** The thread processes the records since its last commit again, in all its tasks. Group snapshots have one more optional field.

**Test:** `GroupTopicChangeTest.fencesStreamsMemberUntilItJoinsWithoutRecreatedTopic` failed without the fix. The original reproduction passes.
