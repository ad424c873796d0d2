# A refused commit stops the group of an older client for its session timeout

**Status:** fixed.

**Found by:** the model-run clients and connectors check.

**Symptom:** In a shard outage, groups of Java 0.11 and 2.2 and of kafka-python 2.0.2 read no healthy topic for `session.timeout.ms`: 10 s by
default, and 40 s with that setting. Deleting a subscribed topic with empty partitions did the same to Java 1.1 and 2.2 and kafka-python. On Kafka
4.4, the deletion stalls the last two as well.

**Cause:** `MemberState.refuseDeletedTopic` answers the commit with `REBALANCE_IN_PROGRESS`. These clients then discard their member id, and the
rebalance waits for it. `ClassicMembership.resolveFencedMembers` removes such an id only for Kafka Streams.

**Fix:** The refusal marks the member until its next join or successful heartbeat. A join without a member id removes the marked members with its client id,
if its version is below 5. Clients with later versions keep their id. After a deletion, kafka-python 2.0.2 now pauses for 0.5 s instead of 25 s.

**Failed attempts:** None. Marking every unnamed library was rejected, because any new member could then remove a KafkaJS or aiokafka member that still reads.

**Cost:** An older sarama keeps its id, and also sends such a version. If one joins between another's refused commit and its join, the other is removed, and
repeats its uncommitted records. A member's snapshot has one more field, which earlier releases ignore.

**Test:** `DiscardedMemberIdTest.completesRebalanceWithoutDiscardedMemberId` failed without the fix.
