# K25: adding or removing brokers pauses appends

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** Appends paused for 1 to 2.5 s with Kafka's Java producer, for 1.3 s on a broker without warm-up, and for 600 ms on a route to a vanished host. A
decommission under overload took 8 minutes. kafka-python 2.0 with its defaults failed a send.

**Cause:** Idle producers are not told of a move, so they wait for the old leader's timeout. The Java client reloads all its metadata at each redirect, and a
new broker loads classes at its first range. kafka-python 2.0 does not retry by default. See [move-cost.md](../move-cost.md).

**Fix:** None yet. To a native producer, the host that is switched off looks like any silent leader. A lookup after 100 ms without a reply was considered and not built: distant
clients, and all clients of an overloaded broker, would add lookups. The broker could instead close its clients' connections before its decommission is reported as complete.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `VanishedLeaderRouteTest.appendsWithoutPauseAfterDecommission` is marked as expected to fail. It shows the 600 ms, against the target of 250 ms. The
other parts have no such test: they need real clients or CPU time, which the simulator lacks.
