# With two live brokers, one damaged byte on a restarted leader blocks a range

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of replication.

**Symptom:** The range served no append or read for 45 s, although the follower had every record.

**Cause:** The damaged replica counts as lost, so the follower needs a second copy. `SecondCopy` accepts only a broker outside the replica set, and nothing replaces a damaged replica of an unsealed segment on its own broker.

**Test:** `TwoReplicaRecoveryTest.resumesAfterLeaderRestartsWithDamagedRecord` is expected to fail. It passes without the damage.
