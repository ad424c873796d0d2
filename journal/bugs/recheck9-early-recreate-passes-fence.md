# A deletion in a paused broker deletes a topic that was recreated early in the pause

**Status in 0.3:** fixed, except for the first 250 ms of a pause and for a pause of at most 1.5 s

**Status in 0.4:** Shared with Kafka (L2 of [the known losses](../known-losses.md)).

**Found by:** the model-run check of the fixes.

**Symptom:** A librdkafka deletion with a 1 s timeout waited in a broker that was paused for 10 s. Another client deleted and recreated the topic
right after the timeout. The resumed broker deleted the new topic and its acknowledged record.

**Cause:** `LateChangeGuard` ignored a conflict in the 1.5 s after a request's arrival. That keeps a busy topic from starving new requests, but it also applied to a request that had waited through a pause.

**Fix:** `ChangeOrigin.follows_pause` removes that tolerance. The broker sets it at each check and submission, because a pause can interrupt a call.
The leader assumes it for a change that arrives 2 s after its check.

**Failed attempts:** None. The start of a pause is known to within `PauseBacklog.TICK_NANOS`. Counting that interval too would refuse
a change whose conflict precedes the pause, which `servesChangeWhoseConflictPrecedesPause` forbids.

**Cost:** A request that follows a pause gets one retriable error for a conflict between 250 ms and 1.5 s into the pause.

**Test:** `PausedBrokerBacklogTest.keepsTopicThatIsRecreatedEarlyInPause` failed without the fix.
Expected to fail: `keepsTopicThatIsRecreatedInShortPause`.
