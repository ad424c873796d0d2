# A coordinator crash undid an acknowledged LeaveGroup

**Status:** fixed

**Found by:** the model-run review check.

**Symptom:** The successor restored the departed member, and nobody read its ranges until its session timed out.

**Cause:** The copy was revoked only when the library wrote a record, and the start of a classic rebalance has none.

**Fix:** Each change of the group's state revokes the copy. LeaveGroup is answered after the available shards have stored that.

**Failed attempts:** None.

**Cost:** One shard write before the response to LeaveGroup.

**Test:** `GroupCopyTest.restoresNoMemberWhoseLeaveWasAcknowledged` failed without the fix. The original reproduction passes.
