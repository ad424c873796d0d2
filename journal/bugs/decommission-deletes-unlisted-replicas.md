# A decommission deleted records that a recovery had kept

**Status:** fixed

**Found by:** reading the documents, which stated it as a limit.

**Symptom:** A broker that returned after a recovery kept the records that only it held. Its decommission completed without them, and the operator discarded the last copy.

**Cause:** A decommission waited only for the replicas that shards list.

**Fix:** Before it starts its removal, the broker counts its replicas from before a recovery, and checks them against their shards. Served ones are deleted. The rest block the decommission,
which names `--delete-unlisted`, and can still be cancelled.

**Not chosen:** The gauge `replicas_unlisted` is 0 until the audit after a start has reached those replicas, so a prompt decommission would pass.

**Test:** `UnlistedReplicaTest.decommissionsHolderOfUnlistedRecordsOnlyAfterTheirDeletion`.
