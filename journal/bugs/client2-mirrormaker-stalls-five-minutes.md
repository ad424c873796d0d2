# MirrorMaker copies nothing for 5 minutes after a cluster restart

**Status:** the stall after a restart is fixed. Workers still lose their member ids, and restart their tasks.

**Found by:** the model-run client2 check.

**Symptom:** After a restart of all brokers, or a pause of a majority that includes its coordinator, MirrorMaker 2 resumed only after 296 s. It lost nothing,
but an operator who takes the constant offsets for a complete copy leaves records behind.

**Cause:** Members are only in memory, so the worker gets `UNKNOWN_MEMBER_ID` and joins with a new id. Connect's assignor takes the old id for a departed
worker, and withholds its tasks for `scheduled.rebalance.max.delay.ms`. After the pause, the resumed coordinator had removed the member. Setting that delay to 0
may avoid the stall, and was not tested.

**Fix:** If a Connect leader's first assignment in a new group has a delay, it waits for member ids that cannot return. `ClassicMembership` answers its sync
with `REBALANCE_IN_PROGRESS`, in at most two generations. After a failed sync, Connect's assignor forgets its previous assignment.

**Failed attempts:** None. Storing the members durably was not attempted.

**Cost:** One or two more rebalances. A worker that joins late may briefly run a task that another has received, as after a change of Connect's leader.

**Test:** `ConnectRestartTest`. After a kill of all brokers, MirrorMaker 4.4.0 had copied nothing within 45 s without the fix, and resumed within 3 s, twice,
with it. The pause was not run. `CoordinatorLossTest.keepsConnectMemberIdIfAllBrokersRestart` is still expected to fail.
