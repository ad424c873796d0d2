# A minority of brokers that holds a shard's quorum keeps its Kafka clients

**Status:** fixed for Java admin clients, except in a call that names topics of both sides. Open for groups, for which no fix has been built.

**Found by:** the model-run group check.

**Symptom:** Two of five brokers were cut off together for 45 s. Java admin clients on them failed throughout the partition, and groups could stall as long.

**Cause:** `IsolationDetector` reports isolation only if no shard has a live quorum. The two brokers held that of one shard, so they did not send their
clients to the majority. Ignoring the quorum would refuse groups on healthy shards whenever most brokers are down, against G4.

**Fix:** Only the client can tell a partition from an outage. In a minority, `MinorityRouting` refuses a Java call whose topics all lack a live quorum, and after a refused change names an
unreachable member as the controller. If the client cannot connect, it asks again, and the broker names itself.

**Cost:** While at least half of the brokers are down, a topic change can first wait for a failed connection attempt: about 10 s if the host is gone. A description of an unavailable
topic then ends with a timeout instead of `LEADER_NOT_AVAILABLE`. A client that has moved to the majority cannot change the topics of the minority's shards.

**Test:** `IsolatedBrokerClientsTest.namesBrokerOfMajorityInMinorityWithShardQuorum` and `redirectsInMinorityOnlyForTopicOfUnreachableShard` failed without the fix.
With two of five real brokers cut off, 12 of 12 rounds of calls failed before, and none of 56 after. With the other three killed, all 40 on the remaining shard succeeded.
