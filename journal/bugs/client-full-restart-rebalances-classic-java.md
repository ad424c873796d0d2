# A restart of all brokers rebalanced classic Java groups

**Status:** fixed, except for a Java 4 consumer whose calls of `poll` wait for more than about 2 s

**Found by:** the model-run check of clients.

**Symptom:** After three brokers were killed and started together, 8 or 9 of 10 `latest` groups rebalanced, and skipped 29 to 74 records each.

**Cause:** There were two. A Java client that reaches no broker bootstraps again, which discards its metadata. Each `poll` copies the partition counts, then waits for a coordinator, and then compares the copy with the counts of the last assignment.
So the group's leader joined again if it found its coordinator in a `poll` that had begun without metadata. Nothing in that depends on the broker, but it was not run on Kafka.

Besides, a restarted replica had applied only its snapshot until a leader told it the commit index, and reported every later topic as unknown. Metadata then had no partitions, which a Java leader takes as a change.
The same happened in any outage in which no replica answered a broker that had never looked the topic up.

**Fix:** In the 20 s after a restart of the cluster, Java gets no group coordinator on a connection that is less than 4 s old. The consumer refreshes its metadata meanwhile, and begins another `poll`.
A consumer that stays in one `poll` sends the same requests, and no delay helps it. `metadata.recovery.strategy=none` does.

Three sources replace the replica's "unknown".

- A Raft member starts with the commits through its vote floor, which it already stored with each write. A group's first subscription writes after the topic's creation, so the floor covers each topic that a group reads.
- A replica reports a topic as absent only once it has applied a command under a leader.
- Without routes, Java gets the partition count from the coordinators (`GroupTopicHints`). While those may still wait for their own shards, the broker closes the connection, and the client keeps its cache.

**Failed attempts:** The report named only the second cause. With that fixed, 7 of 10 groups still rebalanced, and the client's debug log showed the first. Refusing the coordinator only until a Metadata response left 2 to 4 of 10, because of the copy.
A shard without a leader does not show a restart either, because the stored shard map names the former ones.
Rejected on paper: always closing the connection, which would keep the routes of healthy topics from the client for the whole outage; and reading unapplied entries, which may never commit.
The first version also closed it for a topic that a running replica knew to be deleted, which `KafkaListenerTest` refused.

**Cost:** After a restart of the cluster, Java's first group request waits 4 s. A restarted broker applies its log before the election instead of after it. If no replica answers, each data loop asks all brokers once in 5 s per shard.

**Test:** `RebootstrapTest` covers the first cause, which the real client showed without the fix. `PatternOutageTest.keepsPartitionsIfOnlyReplicaHasRestarted`, `keepsPartitionsOfNamedTopicIfNoReplicaAnswers` and `removesNoPartitionWhileClusterStartsWithoutVotersOfTopic` failed without the fix.
