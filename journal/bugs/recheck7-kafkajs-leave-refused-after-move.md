# A KafkaJS member could not leave after a planned move of its coordinator

**Status:** fixed. It was a regression from 0.2.

**Found by:** the model-run check of the fixes.

**Symptom:** After a drain, `consumer.disconnect()` got `NOT_COORDINATOR`, and the member's partitions were reassigned after 36 s instead of 10 s.

**Cause:** The former coordinator [forwards heartbeats and commits](kafka-kafkajs-handover-rebalances.md), so the member never learns of the move. It did not forward
LeaveGroup, which KafkaJS does not repeat.

**Fix:** `LeaveForwarder` passes on the LeaveGroup of a dynamic member whose heartbeats are forwarded. As for a commit, the coordinator accepts it only from the broker
on which the member last joined.

**Failed attempts:** None.

**Cost:** One more message type between brokers, 230. A coordinator of an earlier release does not serve it, so during an upgrade the session timeout still applies.

**Test:** `ForwardedCommitTest.acceptsLeaveAtFormerCoordinator` failed without the fix. `refusesLeaveAtBrokerOfEarlierJoin` checks the fence.
