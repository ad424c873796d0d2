# A native client could not reach a broker that was replaced by one with another loop count

**Status:** fixed, also for released clients.

**Found by:** the model-run core check.

**Symptom:** Broker 3 was replaced by one with the same id and address and `data.loops=4`. On the healthy cluster, 8 of 12 running producers failed a record for an idle
range after 120 s, with `NOT_LEADER: rangeId=... does not belong to loopIndex=0`. A new client appended at once.

**Cause:** A client got a `BrokerInfo` only with a route. The refusal for a wrong loop has none, and neither has the result of a lookup with the current `known_version`.
The simulator showed the same for subscriptions and `FIND_OFFSET`, and for a replacement with fewer loops or another port, whose connections are refused.

**Fix:** A data loop sends its own `BrokerInfo` before it refuses a client's request for a range of another loop. The result of a lookup has the `BrokerInfo` of
each broker that the client reported as unreachable. The client is unchanged; no released client binary was run.

**Failed attempts:** None. Omitting `known_version` after failures was not built: it helps only new clients, and makes lookups large during outages.

**Cost:** One `BROKER_INFO` of at most 450 bytes per `NOT_LEADER` without a route, and one `BrokerInfo` per reported broker in a lookup.

**Test:** The seven cases of `StaleBrokerInfoTest` failed without the fix and pass with it. In the original reproduction, 0 of 12 records fail, after 0.5 s.
