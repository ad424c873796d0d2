# An isolated coordinator never answers a pending JoinGroup

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** With their coordinator cut off from its peers but not from clients, 7 of 7 kafka-python groups read nothing until the partition healed.

**Cause:** kafka-python joins again after a refused commit, just before the isolation is detected. Only new requests got `NOT_COORDINATOR`, and the timers that would have ended the
rebalance were suspended.

**Fix:** The start of an isolation fails every pending JoinGroup and SyncGroup with `NOT_COORDINATOR`, including those that waited for their group to load. Each of three groups then
read 744 of the 747 records that were appended in the last 25 s of a 50 s partition.

**Failed attempts:** None.

**Cost:** If the group stays on that broker, a member that never learned its id counts until its session expires, as after a lost connection.

**Test:** `IsolatedRebalanceTest.failsPendingJoinOnceCoordinatorIsIsolated` failed without the fix.
