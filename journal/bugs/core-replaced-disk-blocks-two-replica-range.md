# Replacing a leader's disk blocks a range with two replicas

**Status:** open. No fix was attempted, for lack of time. **Found by:** the model-run check of replication.

**Symptom:** One of three brokers was nearly full, so a segment had two replicas. Its leader was declared lost, and rejoined empty. The range served no append or read for 40 s, although the follower had every record.

**Cause:** `FenceQuorum.selectReplaceableIndex` prefers the vacancy to the lost replica. `SecondCopy` thus keeps that replica's broker id, which excludes the new disk, and the full broker refuses the copy.

**Test:** `TwoReplicaRecoveryTest.resumesAfterLeaderRejoinsWithEmptyDisk` is expected to fail. It passes if the leader keeps its disk.
