# A shard outage stops a Kafka Streams job permanently

**Status:** open.

**Found by:** the model-run kafka check.

**Symptom:** About 10 s into an outage of the shard of one input topic, the stream thread fails with `RebalanceInProgressException`. The job enters `ERROR`, and
processes no topic even after the outage.

**Cause:** `ClassicMembership` removes the withheld topic from the assignment that the Streams leader computed, but leaves the task list in the user data.
Streams then commits the revoked partitions, and gets `REBALANCE_IN_PROGRESS`, which is fatal at that point.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ShardOutageClientsTest.removesNoPartitionFromStreamsAssignment` is marked as expected to fail. It shows the edited assignment, and does not run
Streams.
