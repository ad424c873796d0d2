# Consumers cannot cross the lost tail of a sealed segment

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A follower lagged at a seal, and the other two replicas were then lost. `seal-unclean` succeeded, but consumers stopped at the survivor's end
without an error. Compaction failed at every pass, and the survivor's decommission did not finish. Status named no topic, and advised restarting the lost brokers.
The only remedy was a trim, as in `DoubleLossScenario`, which also deletes all earlier records.

**Cause:** `UncleanSealer` handles only the active segment. Nothing covers the lost offsets of a sealed one, so `RepairPolicy` keeps ordering the survivor to complete it.

**Fix:** Status names the range and the command, and blocks the stop of each readable replica of a segment that has no complete copy.
After the active segment, `seal-unclean` sends `SALVAGE_SEALED_SEGMENT` to a survivor of each segment whose complete replicas are all lost.
That broker checks the condition with the shard again, and needs an answer from every replica that is not lost. It builds a replacement with `UncleanRebuild`,
covers the lost offsets with empty batches, and reports it as complete. No stored format or shard command changes.

**Cost and limits:** The surviving batches are copied once. The survivor must run release 0.3. This fix [ignored unlisted copies](store-salvage-ignores-unlisted-copy.md).

**Test:** `crossesLostTailOfSealedSegmentAfterUncleanSeal`, `keepsBatchesAfterDamageOnSurvivingReplica`, `waitsForSurvivorUntilItIsDeclaredLost` and
`namesRangeOfLostSegmentAndBlocksStopOfSurvivor` in `UnreadableReplicaTest`.
