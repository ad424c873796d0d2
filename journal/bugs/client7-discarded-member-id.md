# A refused commit stops the group of an older client for its session timeout

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** In a shard outage, groups of Java 0.11 and 2.2 and of kafka-python 2.0.2 read no healthy topic for `session.timeout.ms`: 10 s by
default, and 40 s with that setting. Deleting a subscribed topic with empty partitions did the same to Java 1.1 and 2.2 and kafka-python. On Kafka
4.4, the deletion stalls the last two as well.

**Cause:** `MemberState.refuseDeletedTopic` answers the commit with `REBALANCE_IN_PROGRESS`. These clients then discard their member id, and the
rebalance waits for it. `ClassicMembership.resolveFencedMembers` removes such an id only for Kafka Streams.

**Possible fix:** Mark a member of an unnamed library as fenced after that refusal.

**Test:** `DiscardedMemberIdTest` is expected to fail.
