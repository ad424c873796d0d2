# A crash stops ranges while one of three brokers accepts no connections

**Status:** fixed.

**Found by:** the model-run check of the fix "Hand over the ranges of a broker that accepts no connections", which caused it.

**Symptom:** SYN packets to one of three brokers were dropped, and another was killed. Its ranges took no appends until the first accepted connections again. Before that fix, they failed over.

**Cause:** The unconnectable broker refuses segments as a follower too, so each segment has two replicas. Its recovery needs a second copy on that broker, and so does the next segment. Both need new connections to it.

**Fix:** `ReverseConnector` asks that broker to connect instead, below every protocol. It replaces the path on which only Raft answered on the broker's own connection.
Letting the unconnectable broker lead was rejected by argument, because new clients cannot reach it. An expired certificate also fails the reverse connection.

**Test:** `UnconnectableBrokerTest.recoversRangeOfCrashedLeaderWhileThirdBrokerIsUnconnectable` failed without the fix.
