# The larger side of a partition keeps an old access policy

**Status:** open. No fix was attempted, for lack of time. **Found by:** reading, during the fix for a cut-off broker.

**Symptom:** In the simulator, the three brokers with the shard's quorum confirm a change. A minute later, the other six still apply the old policy, so a revoked principal would keep its access there.

**Cause:** A survey that most brokers answer confirms a copy, so that logins continue while shards are down. Those brokers get the same messages whether the other side has crashed or is changing the policy.
A fix must therefore either refuse logins in a shard outage, or make a change wait for most brokers.

**Test:** `StoredPolicyTest.expiresOutdatedCopiesOnLargerSideOfPartition` is expected to fail.
