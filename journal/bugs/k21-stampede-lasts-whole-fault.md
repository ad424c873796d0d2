# K21: a stampede can last as long as its fault

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** The stampede scenario pauses the leaders of a hot range and of its shard. In the 5 of 9 runs in which the shard's leader also held a replica of the
hot segment, clients appended again only after the fault of 10 s.

**Cause:** A segment cannot be recovered without both of its followers, so this double failure waits for one of the brokers by design. The pings of 10,000
waiting clients also keep the surviving replica busy. The scenario avoids the layout by drawing its topic again. See [shard-relays.md](../shard-relays.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `SharedBrokerOutageTest.appendsWhileRangeLeaderAndShardLeaderArePaused` is marked as expected to fail. It shows the wait with one client, and not the
load of the pings. Passing it needs another placement or commit quorum.
