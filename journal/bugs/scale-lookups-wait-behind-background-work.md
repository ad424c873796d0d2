# Appends wait behind background work in a rack loss and at a data center's return

**Status:** partly fixed. A first lookup still waits for its shard.

**Found by:** the project's runs at 1,000 brokers, and model-run traces in the simulator.

**Symptom:** A silent rack stalled appends for 5 to 12 s, and a data center's return for 11 to 17 s.

**Cause:** Several queues in series, which [failover-queues.md](../failover-queues.md) lists. The longest wait was that of a producer's lookup, which became deferrable after one unanswered attempt.

**Fix:** Operations for which an append waits keep their class, and do not wait for the requests in flight. Replica checks and the rolls of quiet ranges are deferrable.

**Cost:** Background work takes longer on a slow shard.

**Tests:** `ProducerCoreTest.keepsPriorityOfLookupThatFollowsUnansweredOne` and `keyedRecordOfTopicInUseWaitsForNoLookup`, `OperationQueueTest`, `LiveLeaderDetourTest`,
`BrokerSelectionTest.clientsWithManyLookupsLeaveSharedBootstrapBroker`, `RelayTest.leavesDrainingRelayAlthoughRequestsNeverPause` and `avoidsRelayThatHasJustStarted`,
`ElectionTest.quorumTimeoutFactorDelaysStepDown` and `BatchSchedulerTest.runsOneBatchAtATimeOnSaturatedLoop`. No test covers which reads and reports are marked as deferrable.
