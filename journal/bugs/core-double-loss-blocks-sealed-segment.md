# Consumers cannot cross the lost tail of a sealed segment

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** A follower lagged at a seal, and the other two replicas were then lost. `seal-unclean` succeeded, but consumers stopped at the survivor's end
without an error. Compaction failed at every pass, and the survivor's decommission did not finish. Status named no topic, and advised restarting the lost brokers.
The only remedy is a trim, as in `DoubleLossScenario`, which also deletes all earlier records.

**Cause:** `UncleanSealer` handles only the active segment. Nothing covers the lost offsets of a sealed one, so `RepairPolicy` keeps ordering the survivor to complete it.

**Test:** `UnreadableReplicaTest.crossesLostTailOfSealedSegmentAfterUncleanSeal` is expected to fail.
