# A shard without a quorum stopped the periodic audit of all others

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A broker that had missed the deletion of a healthy shard's topic kept all 18 replicas for as long as another shard was down.

**Cause:** `InventoryAudit` scheduled the next audit only after every shard's comparison had ended.

**Fix:** It does so once only unavailable shards remain. Their comparisons continue, and the next audit skips them.

**Failed attempts:** None.

**Cost:** None.

**Test:** `AuditDuringShardOutageTest.deletesReplicasOfHealthyShardWhoseNoticeWasLost` fails without the fix.
