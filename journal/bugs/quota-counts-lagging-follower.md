# A lagging follower's deleted topics count toward a quota

**Status:** fixed

**Found by:** the model-run check of the fixes, as a lead. The simulator confirmed it.

**Symptom:** A follower missed the deletion of a topic, and the other voters of its shard died. The empty prefix was refused on healthy shards with
`STORAGE_QUOTA_EXCEEDED` (Kafka: `POLICY_VIOLATION`).

**Cause:** A follower that was asked for a shard reported it as missing, but still added its replica's bytes to the sum that is taken as a lower bound.

**Fix:** Only a shard's leader counts its bytes. The estimate holds the last known bytes of a shard without one.

**Failed attempts:** None.

**Cost:** While a shard has no leader, a refusal that depends on its bytes is retryable instead of definite, and a quota that is first set then does not count
its sealed segments.

**Test:** `QuotaOutageTest.ignoresDeletedTopicOfLaggingFollower` failed without the fix.
