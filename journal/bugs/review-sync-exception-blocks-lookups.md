# One SyncGroup stopped all lookups of a topic

**Status:** fixed

**Found by:** the model-run review check.

**Symptom:** After a SyncGroup with a topic name of invalid bytes, every lookup of another topic on that broker timed out.

**Cause:** Encoding the assignment threw in a lookup's callback. The coalescer then completed no other waiter and sent no further request. A frame
handler swallowed the exception, where a task would have ended the process.

**Fix:** The assignment is refused on arrival. The shard client, the coalescer, offset sessions and the coordinator's queues complete each waiter
through `SharedCallbacks`, so an exception fails one request, in a task and in a frame handler alike.

**Failed attempts:** None.

**Cost:** A defect in such a callback is logged instead of ending the process.

**Test:** `GroupPayloadTest.keepsLookingUpTopicAfterAssignmentThatCannotBeEncoded` and `completesOtherLookupsAfterExceptionInCallback` failed without
the fix. The original reproduction passes.
