# After a majority outage, librdkafka and KafkaJS groups stay idle for another session timeout

**Status:** fixed. It was a regression from [the fix for isolated coordinators](kafka-isolated-coordinator-stalls-groups.md).

**Found by:** the model-run check of the fixes.

**Symptom:** Two of three brokers were down for 55 s. Once appends had resumed, a librdkafka group on the third waited 41 to 45 s for its next record, and a KafkaJS group 25 to 28 s.

**Cause:** These clients give up their member id while their heartbeats are refused. `LoopTimer` gave the former id a whole new session after the isolation, and the join of the
new id waited for it.

**Fix:** The join of a new member ends the extension, so each session expires at its original time. A commit does not renew a session that started before the isolation ended.
The delays are now 2 s and 0 s. A group without a new member still keeps its generation.

**Failed attempts:** Ending the extension alone left librdkafka at 45 s. It retries a refused commit with the former member id, which renewed that session.

**Cost:** A member that has not sent a heartbeat yet when another one joins after a long outage is removed, and joins again. After an outage that is shorter than the session
timeout, a new id still waits for the rest of the former one's session.

**Test:** `IsolatedRebalanceTest.awaitsFormerMemberIdOnlyForItsOriginalSession` failed without either part.
