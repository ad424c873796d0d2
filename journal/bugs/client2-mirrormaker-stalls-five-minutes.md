# MirrorMaker copies nothing for 5 minutes after a cluster restart

**Status:** open.

**Found by:** the model-run client2 check.

**Symptom:** After a restart of all brokers, or a pause of a majority that includes its coordinator, MirrorMaker 2 resumed only after 296 s. It lost nothing,
but an operator who takes the constant offsets for a complete copy leaves records behind.

**Cause:** Members are only in memory, so the worker gets `UNKNOWN_MEMBER_ID` and joins with a new id. Connect's assignor takes the old id for a departed
worker, and withholds its tasks for `scheduled.rebalance.max.delay.ms`. After the pause, the resumed coordinator had removed the member. Setting that delay to 0
may avoid the stall, and was not tested.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `CoordinatorLossTest.keepsConnectMemberIdIfAllBrokersRestart` is marked as expected to fail. It shows the lost member id after a restart, and covers
neither the pause nor MirrorMaker itself.
