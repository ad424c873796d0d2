# A graceful restart of its coordinator rebalances a KafkaJS group

**Status in 0.3:** fixed for the coordinator's move in a restart, a drain or with an added broker. Those events also move leaders, and KafkaJS still joins again when
one of its partitions moves: see [kafka-kafkajs-leader-change-skips-records.md](kafka-kafkajs-leader-change-skips-records.md). A decommission, or a stop that outlasts the client's retries, still rebalances the group: KafkaJS
looks for a coordinator only when it joins, so no response can move a member otherwise.

**Status in 0.4:** Fixed by [the gateway](../kafka-gateway.md), which hides leader changes.

**Found by:** the model-run kafka check.

**Symptom:** Both members of a KafkaJS 2.2.4 group join again, and some records are delivered twice.

**Cause:** KafkaJS treats `NOT_COORDINATOR` as a rebalance. The former coordinator forwards the heartbeats of unknown libraries, but not their commits. sarama
1.22 needs that very error to find the new coordinator, so a fix must tell them apart.

**Fix:** `CommitForwarder` passes a member's commits to the coordinator if an unnamed library sends OffsetCommit version 5, as KafkaJS does and sarama does not.
Delayed commits stay fenced. The receiving broker orders the member's connections, each commit has its own ticket, and the coordinator accepts only the broker on
which the member last joined. A decommissioning broker makes the member join again at once.

**Failed attempts:** A prototype forwarded without tickets, and would have let a delayed commit overwrite a later one. With the broker down for 90 s, its members
restarted after about 40 s.

**Cost:** Two round trips between brokers per commit, one commit at a time, until the member next joins. While its broker is down, a member commits nothing and reads
in bursts. With 20 s of downtime, the longest pause was 7.3 s, where the rebalance had taken 3.0 s and repeated 6 records.

**Test:** `ForwardedCommitTest`, of which four cases failed without the fix. In the original reproduction, no member joins again and no record is repeated. In a
rolling restart of all three brokers, one member joined again once, instead of both twice.
