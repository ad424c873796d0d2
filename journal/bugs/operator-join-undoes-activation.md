# The join of a restored broker undid its activation

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** A drained broker was restored from an older backup, and activated through its own address before it had reached its peers. The command succeeded, and the broker joined as `DRAINING` (ELA-3).

**Cause:** `LocalBrokerState` applied a state before the join, at which `LocalMember.restoreState` adopts the cluster's newer record.

**Fix:** A broker that has not joined refuses a change of its state retryably.

**Failed attempts:** None.

**Cost:** The command waits for the join.

**Test:** `UnjoinedBrokerCommandsTest.refusesActivationRetryablyBeforeJoin` failed without the fix.
