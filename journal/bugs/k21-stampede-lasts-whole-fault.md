# K21: a stampede can last as long as its fault

**Status:** open; no fix exists while two of three replicas commit an append.

**Found by:** the project's own journal and test runs.

**Symptom:** The stampede scenario pauses the leaders of a hot range and of its shard. In the 5 of 9 runs in which the shard's leader also held a replica of the
hot segment, clients appended again only after the fault of 10 s.

**Cause:** A segment cannot be recovered without both of its followers, so this double failure waits for one of the brokers by design. The pings of 10,000
waiting clients also keep the surviving replica busy. The scenario avoids the layout by drawing its topic again. See [shard-relays.md](../shard-relays.md).

**Fix:** None is safe. The two paused replicas are a commit quorum. The third cannot tell their pause from a partition in which they acknowledge appends, so any seal without one of them can lose acknowledged records.

**Failed attempts:** Rejected on paper: committing on all three replicas makes every slow follower a stall. Keeping replicas off the shard's leader changes only which pair stalls a range, and is impossible on three brokers.

A [later look](../stampede.md#a-paused-quorum) found no other fix, and only reduced the load of the waiting clients.

**Cost:** None.

**Test:** `SharedBrokerOutageTest.appendsWhileRangeLeaderAndShardLeaderArePaused` is marked as expected to fail. It shows the wait with one client, and not the
load of the pings. Passing it needs another placement or commit quorum.
