# A coordinator that is cut off revokes its groups' assignments before it detects that

**Status:** fixed.

**Found by:** the model-run client and connector check.

**Symptom:** In two runs, all 8 classic Java groups of the isolated broker lost their partitions after 5 to 8 s. They resumed at 17 s, and repeated 3 to 10 s
of records. After a kill of that broker, none rebalanced.

**Cause:** `TrackedTopic` withholds a topic after two failed refreshes of 2 s, but `IsolationDetector` needs the other brokers to be declared dead, which took
about 16 s. The rebalance gives the members a generation that the next coordinator's copy lacks.

**Fix:** `IsolationDetector` counts no peer as live after ten gossip intervals (2 s) without a datagram from any.

**Failed attempts:** None.

**Cost:** A broker that receives no gossip for 2 s answers `NOT_COORDINATOR` until the next datagram.

**Test:** `IsolatedBrokerClientsTest.startsNoRebalanceBeforeDetectingIsolation` failed without the fix.
