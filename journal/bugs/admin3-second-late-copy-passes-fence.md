# The refusal of one late copy admitted the second

**Status:** fixed

**Found by:** the model-run check of the topic-change fix.

**Symptom:** A librdkafka delete timed out on two connections to a paused broker, and succeeded elsewhere. After the resume, the second copy deleted the recreated topic.

**Cause:** The shard kept only the latest time of each fingerprint. The check of the first copy replaced the repetition by a time after the recreation.

**Fix:** Before it replaces a time that a conflicting change has followed, the shard stores that time in a second log.

**Failed attempts:** Rejected on paper: not recording a late request. The leader does not know at the check whether it is late, and a resend also replaces the time.

**Cost:** Up to 4,096 more entries in each shard replica.

**Test:** `LateChangeInvariantTest.refusesCopiesOnSeveralConnections` failed without the fix. The original reproduction now passes.
