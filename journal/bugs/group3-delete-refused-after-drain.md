# A group deletion on an old connection is refused once after a drain

**Status:** open

**Found by:** the model-run check of the group fixes.

**Symptom:** A long-lived kafka-python admin client failed 3 of 16 group deletions after a drain. Release 0.2 was not affected.

**Cause:** The group was written on another coordinator after the connection opened. The fix of `k09` refuses that deletion with
`COORDINATOR_LOAD_IN_PROGRESS`, and closes the connection. The library does not retry.

**Fix:** None. Repeating the deletion succeeds.

**Failed attempts:** None was built, because no answer is right in both of these histories. In each, a connection to broker A opens, the group moves to B, B acknowledges a commit, the group moves to A, and A receives
the deletion. In one it is new. In the other it was sent before the first move, the network delayed it, and its call returned before the commit. The bytes and their times are equal,
so serving the first deletes an acknowledged commit in the second. The refusal stays: it loses nothing, needs a move of the group, and its retry succeeds.

Rejected on paper: refusing only after a deletion on B would admit the copy of a call that timed out. Closing idle connections when a group arrives fails the requests that cross the close.

**Cost:** None.

**Test:** `GroupDeletionAfterDrainTest.acceptsFirstDeletionOnConnectionThatPrecedesDrain` is expected to fail. `acceptsRepeatedDeletion` passes.
