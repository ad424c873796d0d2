# A leader that gossip declares dead keeps its partitions

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** A broker received nothing from its peers, or only no UDP, while its own connections worked. For 100 s, Kafka clients got no leader for its 4 of 12 partitions. Native clients continued.

**Cause:** `TopicDescriber` omits a dead leader. The shard requests a recovery, but the followers still get heartbeats and ignore it, and the leader hands nothing over.
That is probably also why one Kafka partition stopped in 3 of 5 runs of an earlier check of one-way cuts, which was not traced.

**Test:** `GrayNetworkTest.namesLeaderToKafkaClientIfLeaderReceivesNothingFromPeers` is expected to fail. It passes if both directions are cut.
