# A cap used the count of a past outage, and `validate_only` ignored caps

**Status:** fixed, except for changes that every remaining replica of a shard has missed

**Found by:** the model-run review of the code, and the project's own documents.

**Symptom:** 20 s after an outage, one prefix got 4 topics under a cap of 3, and another was refused with 1. A silent shard that had never been asked counted as empty.

**Cause:** A shard that had once been silent was not awaited again until a later change had got its answer.

**Fix:** No count is kept. A silent shard counts as on its remaining replicas, and its leader is awaited again as soon as one of them knows a leader. If none answers, the change gets a retryable refusal. `validate_only` uses the same counter.

**Failed attempts:** Rejected on paper: refusing whenever a shard has no quorum, which would stop every capped team's topics in all shards. A replica that missed the last commits receives the same messages as one whose peers lost power before them, so that remainder is the price of G4.

**Cost:** While no replica of a shard answers, capped prefixes cannot grow in any shard.

**Test:** `TopicCapTest.countsSilentShardByItsRemainingReplicaAndByItsLeaderAfterOutage`, `refusesGrowthOfCappedPrefixRetryablyIfNoReplicaOfShardAnswers` and `refusesKafkaRequestsWithPolicyViolation` failed without the fix.
