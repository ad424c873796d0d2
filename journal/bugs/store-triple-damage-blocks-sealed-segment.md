# Consumers could never pass a batch that was damaged on three live replicas

**Status:** fixed.

**Found by:** a model-run check on real processes. Reproduced in the simulator.

**Symptom:** Consumers stopped at the batch of a sealed segment. `cluster status` named no range and advised a restart of unreachable brokers, of which there were none. `seal-unclean` changed nothing.

**Cause:** A damaged replica reports itself as incomplete. Status, the salvage and the shard's mark all used `ReplicaSet.hasLostAllCopies`, which also required a lost replica.

**Fix:** It holds whenever no replica is both complete and not lost. Status names the range and the command. The salvage keeps each batch that any broker can read, as after a loss.
For an active segment with such damage the command already worked, but status only said to wait. Its remedy now names the command too.

On three real brokers, status named the range, and consumers then read all but the 10 records of the damaged batch.

**Failed attempts:** None.

**Cost and limits:** Status also names a segment while repair is merging replicas that are damaged in different batches, so its remedy says to wait first. A salvage at that time drops nothing.
The shard's precondition for the mark changed within command version 4, which no release has.

**Test:** The three cases of `DamagedSealedSegmentTest`, and `DamagedActiveSegmentTest.namesCommandInStatusWhenAllReplicasAreDamaged`, fail without the fix.
