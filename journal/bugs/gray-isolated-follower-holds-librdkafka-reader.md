# An isolated follower does not send librdkafka back to the leader

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** A consumer with `client.rack` was paused for the first 10 s in which its follower was cut off from its peers. It then read nothing from 4 of 6 partitions for 101 s, without an error.

**Cause:** Once its gossip declares the leader dead, the follower names no preferred replica (`LeaderHints`), and answers `NOT_LEADER_OR_FOLLOWER`. librdkafka finds the same leader in its metadata, and stays.

**Test:** `IsolatedLocalReplicaTest.sendsLibrdkafkaBackToLeader` is expected to fail.
