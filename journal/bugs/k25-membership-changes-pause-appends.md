# K25: adding or removing brokers pauses appends

**Status:** fixed for the route to a vanished host, and for [rolls at a slow shard](optional-roll-waits-for-slow-shard.md). The other pauses are open.

**Found by:** the project's own journal and test runs.

**Symptom:** Appends paused for 1 to 2.5 s with Kafka's Java producer, for 1.3 s on a broker without warm-up, and for 600 ms on a route to a vanished host. A
decommission under overload took 8 minutes. kafka-python 2.0 with its defaults failed a send.

**Cause:** Idle producers are not told of a move, so they wait for the old leader's timeout. The Java client reloads all its metadata at each redirect, and a
new broker loads classes at its first range. kafka-python 2.0 does not retry by default. See [move-cost.md](../move-cost.md).

**Fix:** Once its removal has started, a broker closes the connections of its native producers. Their next appends go to a follower, which redirects them.
A client whose connection had already ended, after two idle minutes, looks the topic up while it connects again, and leaves the connection if the leader has changed.
That costs one lookup per topic and idle period. In 2 of 12 seeds with six brokers the lookup went to the vanished host too, which still takes 600 ms.

**Failed attempts:** A lookup after 100 ms without a reply was rejected: distant clients, and all clients of an overloaded broker, would add lookups. The Java producer's pause was not attempted.
A slower start for a busy new broker [did not remove its stall](../cold-and-slow-brokers.md#a-slow-start-by-idle-time-rejected).

**Cost:** None.

**Test:** `VanishedLeaderRouteTest.appendsWithoutPauseAfterDecommission` took 608 ms without the fix, against a limit of 250 ms. The
other parts have no such test: they need real clients or CPU time, which the simulator lacks.
