# A coordinator that resumes after a pause refuses a static KIP-848 member for good

**Status:** fixed.

**Found by:** the model-run check of the group fixes, by reading; then shown in the simulator.

**Symptom:** A static KIP-848 member of an absent topic moved to the next coordinator during a pause of its first one, and closed there. After the pause, the instance's next process got
`UNRELEASED_INSTANCE_ID`, which is fatal to a client.

**Cause:** As in [the classic case](groups-resumed-coordinator-fences-static-member.md), no shard fences the outdated group, which still has the departed member.
`InstanceIdValidator` was not consulted for a join.

**Fix:** The join gets `COORDINATOR_LOAD_IN_PROGRESS` while the instance id's member may be outdated. That ends when the member's session times out, or when a shard confirms or fences the coordinator.

**Failed attempts:** None.

**Cost:** After such a pause, a real duplicate in a group without existing topics keeps retrying instead of failing. It gets no range.

**Test:** `AbsentTopicFailoverTest.admitsKip848InstanceWhosePredecessorLeftDuringPause` failed without the fix.
