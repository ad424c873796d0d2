# Kafka clients that bootstrap from a broker without gossip get no leader

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** One of three brokers received nothing from its peers. After 100 s, 6 of 12 new librdkafka producers and 2 of 12 Java ones had no acknowledgement, in 4 of 6 runs.

**Cause:** Its lookups succeed, but it takes all peers as dead, so `TopicDescriber` removes every leader. `MetadataHandler` closes a connection only after failed lookups, and the client keeps asking on its only one.

**Test:** `GrayNetworkTest.namesLeaderOrDisconnectsIfBootstrapBrokerReceivesNothingFromPeers` is expected to fail. It passes if both directions are cut.
