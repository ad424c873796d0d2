# A Java admin client fails for as long as its broker is cut off from the others

**Status:** fixed.

**Found by:** the model-run client and connector check.

**Symptom:** With one of five brokers cut off from its peers, 6 to 9 of 24 admin clients failed each `createTopics` or `describeTopics` until the partition
healed, after up to 200 s. Every shard had a quorum. After a kill of that broker, no call failed.

**Cause:** `MetadataHandler` names the local broker as the controller even when it is isolated. Topic changes and `PartitionPager` answer with an error and
keep the connection, which the client prefers to a new one.

**Fix:** An isolated broker lists all members, names a random other one as the controller, and closes a Java client's connection at a topic change or description.

**Failed attempts:** None.

**Cost:** While no shard has a quorum, such a call ends with its timeout instead of `LEADER_NOT_AVAILABLE`.

**Test:** `IsolatedBrokerClientsTest.namesAnotherBrokerAsController` failed without the fix. `closesConnectionOfTopicChange` covers the disconnection.
