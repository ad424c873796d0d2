# A crash stops ranges while one of three brokers accepts no connections

**Status:** open.

**Found by:** the model-run check of the fix "Hand over the ranges of a broker that accepts no connections", which caused it.

**Symptom:** SYN packets to one of three brokers were dropped, and another was killed. Its ranges took no appends until the first accepted connections again. Before that fix, they failed over.

**Cause:** The unconnectable broker refuses segments as a follower too, so each segment has two replicas. Its recovery needs a second copy on that broker, presumably over a new connection.

**Fix:** None yet. The broker could give up only its leadership while fewer than three peers are usable.

**Test:** `UnconnectableBrokerTest.recoversRangeOfCrashedLeaderWhileThirdBrokerIsUnconnectable` is expected to fail.
