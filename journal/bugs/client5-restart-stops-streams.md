# A restart of all brokers stopped Kafka Streams jobs

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** If some brokers started late, a job failed with `MissingSourceTopicException` and stayed in `ERROR`.

**Cause:** A restarted replica applies its log only once the shard has a leader, so it has no route hint. The Streams leader takes an input without partitions as
deleted, and sends every thread an assignment with a fatal error code.

**Fix:** The coordinator answers such an assignment with `REBALANCE_IN_PROGRESS`, after a second, while a subscribed topic's shard is unavailable. It does so five more
times if all topics exist, because the leader's metadata may be old. This also covers an outage in which no replica answers.

**Failed attempts:** None was built. Hints from a replica's unapplied log would leave that second case.

**Cost:** The job pauses all its tasks, and rebalances every second, until the shard returns. The coordinator knows the end of Streams' assignment format, versions 4 to 11.

**Test:** `ShardOutageClientsTest.refusesStreamsAssignmentThatReportsUnavailableInputAsMissing` failed without the fix. The original reproduction passes.
