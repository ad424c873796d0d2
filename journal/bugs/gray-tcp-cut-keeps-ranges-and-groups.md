# A broker without TCP to its peers keeps its ranges and groups

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** Gossip and clients still reached the broker. After 120 s, 4 of 16 ranges had taken no append, and 3 of 12 groups had read nothing.

**Cause:** The broker requests its own measurements over TCP, and `ObserverPanel` takes a failed call as no evidence. It stays alive, so no idle range moves, and placement and `CoordinatorLocator` keep choosing it.

**Test:** `GrayNetworkTest.movesIdleRangeFromBrokerWithoutTcpToPeers` is expected to fail. It passes if gossip is cut too. It does not cover groups.
