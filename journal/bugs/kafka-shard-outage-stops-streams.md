# A shard outage stops a Kafka Streams job permanently

**Status:** fixed.

**Found by:** the model-run kafka check.

**Symptom:** About 10 s into an outage of the shard of one input topic, the stream thread fails with `RebalanceInProgressException`. The job enters `ERROR`, and
processes no topic even after the outage.

**Cause:** `ClassicMembership` removes the withheld topic from the assignment that the Streams leader computed, but leaves the task list in the user data.
Streams then commits the revoked partitions, and gets `REBALANCE_IN_PROGRESS`, which is fatal at that point.

**Fix:** `StreamsTasks` removes each task that reads a withheld topic from the user data, with all its partitions. A Streams member's commit to a withheld topic
gets `ILLEGAL_GENERATION`, after which it drops its tasks and joins again.

**Failed attempts:** None. An unmodified assignment was rejected: the consumer would wait for the affected offsets, read no healthy topic, and fail after
`task.timeout.ms`.

**Cost:** The coordinator knows the start of Streams' assignment format, versions 3 to 11. It passes others on unchanged, and such a job pauses during the
outage. Records since the last commit are processed again.

**Test:** `ShardOutageClientsTest.removesNoPartitionFromStreamsAssignment` and `fencesStreamsMemberThatCommitsWithheldTopic`, and
`ClassicPayloadsTest.removesEveryPartitionOfStreamsTaskWithWithheldInput`. A stateless Streams 4.4.0 job stayed `RUNNING` through an outage of 27 s. An outage
of a changelog or output topic was not tested.
