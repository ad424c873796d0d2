# MirrorMaker copies nothing for 5 minutes after a cluster restart

**Status in 0.3:** the stalls are fixed. After a restart of all brokers, workers still lose their member ids, and restart their tasks.

**Status in 0.4:** Fixed by [members in shards](../group-state-in-shards.md), unless the shard of the group's name is down or full, which is a [known issue](../../docs/known-issues.md#kafka-consumers-and-groups).

**Found by:** the model-run client2 check.

**Symptom:** After a restart of all brokers, or a pause of a majority that includes its coordinator, MirrorMaker 2 resumed only after 296 s. It lost nothing,
but an operator who takes the constant offsets for a complete copy leaves records behind.

**Cause:** Members are only in memory, so the worker gets `UNKNOWN_MEMBER_ID` and joins with a new id. Connect's assignor takes the old id for a departed
worker, and withholds its tasks for `scheduled.rebalance.max.delay.ms`. After the pause, the resumed coordinator had removed the member. Setting that delay to 0
may avoid the stall, and was not tested.

**Fix:** If a Connect leader's first assignment in a new group has a delay, it waits for member ids that cannot return. `ClassicMembership` answers its sync
with `REBALANCE_IN_PROGRESS`, in at most two generations. After a failed sync, Connect's assignor forgets its previous assignment. After a pause of its own of
4 s or more, which `PauseDetector` notices, a coordinator gives each member a whole session timeout, as it does after an isolation.

**Failed attempts:** None. Storing the members durably was not attempted.

**Cost:** One or two more rebalances. A worker that joins late may briefly run a task that another has received, as after a change of Connect's leader.
Each group has a timer of 1 s, and a pause postpones the removal of a dead member.

**Test:** `ConnectRestartTest`. After a kill of all brokers, MirrorMaker 4.4.0 had copied nothing within 45 s without the fix, and resumed within 3 s, twice,
with it. `CoordinatorLossTest.keepsConnectMemberIdIfMajorityPausesBeyondSessionTimeout` failed without the second fix. After pauses of 15 s and 30 s, MirrorMaker
had copied nothing within 70 s without it, and resumes within seconds with it. `CoordinatorLossTest.keepsConnectMemberIdIfAllBrokersRestart` is still expected to fail.
