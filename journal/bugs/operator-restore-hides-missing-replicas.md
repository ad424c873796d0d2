# A restored broker reported only 2,048 missing replicas at a time

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** The broker with the last copy of thousands of segments was "safe to stop".

**Cause:** A replica was reported as missing only when its copy started. Health trusted the lists of a broker that had not audited them, and a shard that did not answer
blocked only its voters.

**Fix:** The audit reports each page before it queues the copies, and readiness waits for the first audit. Until a broker has audited a shard, status is degraded and no
other broker is safe to stop; none is while a shard does not answer. Further audits follow after 10 s, 80 s and so on, for a seal that counts the previous process and is
applied late.

**Failed attempts:** Repeating a whole page after one failure never ended if the page exceeded the shard's queue (simulator seed 10). Only the failed reports are repeated
now.

**Cost:** Readiness takes 100 ms longer for each page of a shard that differs. A restart costs three more audits and one more gossip rumor.

**Test:** `LastCopyTest.restoredBrokerReportsEveryMissingReplicaBeforeItIsReady` and two other cases of that class fail without the fix. The original reproduction passes.
