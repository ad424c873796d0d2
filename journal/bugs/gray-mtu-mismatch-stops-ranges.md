# A leader whose large packets are dropped keeps its ranges

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** The path between one of four brokers and its peers dropped packets above 1,500 bytes. Two of 8 ranges took no append in 120 s, under a healthy status.

**Cause:** Gossip, handshakes and the empty probes pass, so the broker is never degraded. Each of its segments loses its quorum, which is not among `SuccessorPlanner`'s reasons for a handover.

**Test:** `GrayNetworkTest.movesRangeFromLeaderWhoseLargePacketsAreDropped` is expected to fail. It passes if all packets are dropped.
