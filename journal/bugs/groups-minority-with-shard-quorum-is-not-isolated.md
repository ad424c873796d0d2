# A minority of brokers that holds a shard's quorum keeps its Kafka clients

**Status:** open. No fix has been tried.

**Found by:** the model-run group check.

**Symptom:** Two of five brokers were cut off together for 45 s. Java admin clients on them failed throughout the partition, and groups could stall as long.

**Cause:** `IsolationDetector` reports isolation only if no shard has a live quorum. The two brokers held that of one shard, so they did not send their
clients to the majority. Ignoring the quorum would refuse groups on healthy shards whenever most brokers are down, against G4.

**Test:** `IsolatedBrokerClientsTest.namesBrokerOfMajorityInMinorityWithShardQuorum` is expected to fail. It covers the controller that admin clients use.
