# Deleting one topic of a pattern stopped a Kafka Streams job

**Status:** fixed, except if no replica of the shard answers and neither the coordinator nor a copy of the group survives. It was a regression from 0.2.

**Found by:** the model-run client check.

**Symptom:** The job entered `ERROR` within a second of the deletion, or 9 s into an outage of that topic's shard.

**Cause:** The client revokes a topic that leaves its pattern before it joins again, and Streams commits there. At that point every final error is fatal, also
the `ILLEGAL_GENERATION` that Streams survives elsewhere. In an outage the topic left the pattern because a listing had no partitions for it.

**Fix:** A Streams member's commit of a deleted topic succeeds and stores nothing, like one that came just before the deletion. While the topic is absent, its
heartbeat gets `REBALANCE_IN_PROGRESS`, so that no fence interrupts the revocation. The outage is fixed by
[route hints in listings](client5-pattern-misses-returned-shard.md).

**Failed attempts:** None was built. A retryable refusal, as on Kafka, blocks all tasks for 60 s. The coordinator cannot tell a pattern from a list of names, so that would
bring back [the stall after a recreation](recheck-recreation-stalls-streams.md).

**Cost:** After a recreation, Streams' commits to that name are discarded until its next heartbeat fences it. It processes those records again.

**Test:** `GroupTopicChangeTest.letsStreamsMemberRevokeDeletedTopic` failed without the fix. The original reproduction passes in both forms.
`PatternOutageTest.causesNoFatalStreamsRevocationIfNoReplicaAnswers` failed without the coordinators' listing.
With all three replicas killed on real brokers, one of five jobs stopped before that fix, with an `IllegalStateException` after the shard's return, and none after. That is one run each.
