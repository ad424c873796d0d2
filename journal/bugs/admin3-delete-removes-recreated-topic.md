# One Java delete removed a topic twice, without a fault

**Status:** fixed

**Found by:** the model-run check of the topic-change fix.

**Symptom:** A client created a name as soon as it was absent. In 22 of 200 rounds, the same `deleteTopics` call also deleted the new topic and its acknowledged record. No release had this regression of the late-copy fence.

**Cause:** The broker resends a delete until its segments are fenced. The leader applied the fence before the request history, and refused the resend of an applied delete.
The broker closed the connection, and the client repeated the request for the new topic. A delete of several topics reported a timeout instead. An alter of several topics was also repeated after part of it was applied.

**Fix:** The leader refuses no operation that it has proposed or that can no longer have an effect, so a resend gets the first result, also from a new leader.
For 2 s after its check, a change is refused only for a known repetition, and a partly applied alter no longer closes the connection.

**Failed attempts:** Rejected on paper: no second check for a delete. A broker that pauses between the first check and the lookup would resolve the name to the new topic.

**Cost:** A set of the proposed changes in each leader.

**Test:** `LateChangeInvariantTest.reportsSuccessOfDeleteWhoseTopicIsRecreatedBeforeResend`, `LateChangeInvariantTest.appliesNoPartOfAlterBeforeClosingConnection` failed without the fix. The original reproduction now passes, with 0 of 200 rounds.
