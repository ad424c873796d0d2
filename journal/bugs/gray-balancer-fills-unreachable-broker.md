# The balancer moves ranges to a broker that clients cannot reach

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** Clients' packets to one of four brokers were dropped, while its peers reached it. Within 30 s it led 18 of 24 ranges instead of 6, and all 18 stalled.

**Cause:** `LoadBalancer` measures written bytes, so the broker looks idle. Each moved range stops writing, so the deficit stays. Nothing checks that the writers have followed a move.

**Test:** `GrayNetworkTest.movesNoRangeToBrokerThatClientsCannotReach` is expected to fail, with 19 ranges. It passes without the fault.
