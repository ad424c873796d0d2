# A native consumer keeps returning to its isolated local replica

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of gray failures.

**Symptom:** The broker in the consumer's data center was cut off from its peers. For about 40 s, records were repeatedly 6 s late, and up to 18 s.

**Cause:** After each backoff, `Assignment.moveToLocalReplica` ends the working subscription before the local one is confirmed. The isolated broker holds that until its shard read times out.

**Test:** `IsolatedLocalReplicaTest.keepsNativeConsumerOnLeaders` is expected to fail. It passes without a data center. Two variants with a single range did not show the bug.
