# The late-copy fence refused a single KafkaJS admin client

**Status:** fixed

**Found by:** the model-run check of the topic-change fix.

**Symptom:** On a healthy cluster, 22 to 30 of 250 sequential changes of one topic name timed out. No release had this regression of the fence.

**Cause:** KafkaJS fetches metadata from a random broker before each change, and each broker names itself as the controller. The client's own completed request on another connection looked like a repetition.

**Fix:** A Metadata response advances the connection's time, unless another request overlaps it. The broker repeats a check, up to twice, whose conflict is within the error of the clock conversion.

**Failed attempts:** Rejected on paper: one controller for the whole cluster would send clients to a paused broker. librdkafka is excluded, because it sends a change without waiting for its background Metadata request.

**Cost:** A refused KafkaJS trim still costs one automatic retry. See also the [remaining gaps](admin3-topic-change-fence-gaps.md).

**Test:** `LateChangeInvariantTest.servesClientThatChangesControllerWithEachMetadataResponse` failed without the fix. The original reproduction now passes, with 0 failures.
