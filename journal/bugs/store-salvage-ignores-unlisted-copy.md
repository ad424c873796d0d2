# The salvage of a sealed segment dropped existing records, and left replicas that differed

**Status:** fixed.

**Found by:** the model-run check of the read fixes, by reading. The model-run review of the salvage found the missing mark and the backups.

**Symptom:** Both complete replicas of a sealed segment were lost during a repair. On real processes, `seal-unclean` kept 3.6 MB although the repair's destination held 9.0 MB,
and `topic describe` showed the segment as cleanly sealed. In the simulator, a survivor that was restored from a backup served a record that the other replicas lacked.

**Cause:** The salvage read only listed replicas, and a repair lists its copy last. The salvage also changed a segment's contents without a trace in the shard,
while repair assumes that all replicas are prefixes of one sequence.

**Fix:** The salvage asks every broker that is not lost, and is refused while one does not answer. It looks behind empty batches for records on other sources, and stops at the sealed end.
If offsets are lost, the shard marks the segment as unclean and stores the new size before the replica is published. It refuses that once another replica is complete.
A replica of an unclean segment with another size is incomplete, and repair replaces it from a complete one. Audits check these sizes, because their digests do not cover contents.
The same run now keeps 9.0 MB. The simulator's `ReplicaAuditor` compares the records of a segment's replicas.

**Rejected:** Skipping brokers that are down. One of them may hold the only copy.

**Cost and limits:** Any stopped broker or failed store delays the salvage. A broker with an unclean segment lists that shard's replicas at each audit.
`UpdateReplica.salvaged` is new in command version 4; a shard at an earlier version gets no mark. A restored replica serves its old records until repair has replaced it.
The unclean seal of an active segment had [the same flaw](store-active-salvage-ignores-unlisted-copy.md).

**Test:** `keepsRecordsOfCopyThatInterruptedRepairLeft`, `waitsForStoppedBrokerThatMayHoldUnlistedCopy`, `marksSalvagedSegmentAsUnclean` and
`replacesReplicaFromBackupThatPrecedesSalvage` in `UnreadableReplicaTest` fail without the fix.

The model-run core check showed the differing replicas on real brokers, with a partial unlisted copy: readers of one data center skipped a record that others got.
`UncleanSealReadersTest.servesSameRecordsFromAllReplicasAfterInterruptedRepair` has that case.
