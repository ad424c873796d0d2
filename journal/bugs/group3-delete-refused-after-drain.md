# A group deletion on an old connection is refused once after a drain

**Status:** open

**Found by:** the model-run check of the group fixes.

**Symptom:** A long-lived kafka-python admin client failed 3 of 16 group deletions after a drain. Release 0.2 was not affected.

**Cause:** The group was written on another coordinator after the connection opened. The fix of `k09` refuses that deletion with
`COORDINATOR_LOAD_IN_PROGRESS`, and closes the connection. The library does not retry.

**Fix:** None. Repeating the deletion succeeds.

**Failed attempts:** None was built. The request has the same bytes as a delayed copy, which would delete acknowledged commits, so the retryable refusal stays.

**Cost:** None.

**Test:** `GroupDeletionAfterDrainTest.acceptsFirstDeletionOnConnectionThatPrecedesDrain` is expected to fail. `acceptsRepeatedDeletion` passes.
