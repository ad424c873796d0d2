# A native member committed a deleted topic's offset to the recreated topic

**Status in 0.3:** fixed for an offset beyond the records that the member has received from the new topic.

**Status in 0.4:** Fixed (W7 of [the known losses](../known-losses.md)).

**Found by:** the model-run core check.

**Symptom:** A member without `autoCommit` polled 100 records, polled on across a recreation, and then committed offset 100. The group skipped 100 of the new topic's 150 records (GRP-1, GRP-8).

**Cause:** `GroupConsumer.commit` takes names and indexes, and used the topic id of the newest assignment.

**Fix:** Once a topic's id differs from the one that the consumer was first assigned, an offset beyond its position fails with `UNKNOWN_TOPIC`. The call's other offsets are stored.

**Failed attempts:** None was built. A lower offset of the deleted topic equals a valid one, and only a topic id in `ConsumerRecord` and `commit` could tell them apart.
It skips records only if the member fails before it has processed those that it received.

**Cost:** A consumer that has seen a recreation cannot skip ahead with a commit.

**Test:** `GroupRecreationTest.refusesOffsetOfDeletedTopicBeyondReturnedRecords` failed without the fix. `refusesOffsetOfDeletedTopicWithinReturnedRecords` is expected to fail.
