# A librdkafka consumer with `client.rack` stays at the old leader

**Status:** fixed.

**Found by:** the model-run operator check, as stalls of about 60 s in rolling upgrades. Those runs were not traced.

**Symptom:** In a rolling restart of four brokers, librdkafka 2.14.1 kept fetching from a former leader, although each Metadata response named the new one. That stall lasted 7 s.

**Cause:** A follower answered with `NOT_LEADER_OR_FOLLOWER` and a leader hint. One client thread returned to the old leader while another applied the hint. The client then
took the old leader for its preferred replica, which no error made it leave.

**Fix:** Every non-Java consumer with a rack gets [the leader as its preferred replica](reports-follower-refusal-stall.md), also in fetch versions with leader hints.

**Failed attempts:** None.

**Cost:** Such a consumer learns of the new leader only at its next metadata refresh. A redirect to a follower that has just restarted still waits for the client's reconnect backoff, for up to 10 s.

**Test:** `StaleReadTest.namesLeaderAsPreferredReplicaInVersionWithLeaderHints` failed without the fix.
