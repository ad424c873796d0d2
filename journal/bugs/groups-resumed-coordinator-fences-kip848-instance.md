# A coordinator that resumed after a pause fenced a restarted KIP-848 instance

**Status:** fixed.

**Found by:** the model-run check of the group fixes.

**Symptom:** A static Java member with `group.protocol=consumer` and an absent topic restarted while its first coordinator was paused. It got `FencedInstanceIdException` when that one resumed.

**Cause:** `ConsumerMembership` did not call [`InstanceIdValidator`](groups-resumed-coordinator-fences-static-member.md).

**Fix:** It does so for each heartbeat with a positive epoch.

**Test:** `AbsentTopicFailoverTest.keepsKip848InstanceThatRestartedDuringPause` failed without the fix.
