# A late copy passed the fence once its fingerprint was forgotten

**Status:** fixed

**Found by:** the model-run check of the topic-change fix.

**Symptom:** After 5,000 other trims in the shard, the late copy of a trim to the end deleted 100 newer records.

**Cause:** The fence ignored the horizon of the fingerprints, which a restart or a snapshot also resets. A new leader never saw the requests that changed nothing.

**Fix:** A request counts as repeated at the horizon, and an election raises the horizon. The horizon excludes the connection's own entries, so that a large request does not refuse itself.

**Failed attempts:** Rejected on paper: replicating each check costs a Raft write for each topic, and a bounded log would still forget.

**Cost:** After an election or 4,096 other requests, an older connection can get one retriable refusal: for a trim, or if a conflicting change is known or forgotten. Java applications do not see it.

**Test:** `LateChangeInvariantTest.refusesCopyOfForgottenTrim`, `LateChangeInvariantTest.refusesCopyOfFailedDeleteAfterChangeOfShardLeader`, `LateChangeInvariantTest.refusesCopyAfterRestartOfShardReplicas` failed without the fix. The original reproduction now passes.
