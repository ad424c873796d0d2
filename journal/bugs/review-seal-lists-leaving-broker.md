# A seal or a repair could list a broker that was being removed

**Status:** fixed.

**Found by:** a model-run review of the design, by reading.

**Cause:** The shard's leader checked successors and compaction outputs for lost and decommissioning brokers, but not a seal's added replica or a repair's new one. A decommission that ended after the copy left the segment with one copy fewer than the shard believed.

**Fix:** The leader refuses both with `REPLICA_UNAVAILABLE` before it proposes them, so stored commands replay as before. A refused recovery starts again, and selects another spare broker. An unclean seal is exempt, because it may list the only copy.

**Failed attempt:** The refusal alone blocked the range for good: the shard's client retried it, and the recovery then repeated the same seal. The simulator test found that.

**Test:** Both cases of `ShardLeaderTest.listsSpareBrokerUnlessItIsDecommissioning` failed without the fix. `DecommissionedSpareTest` shows that the recovery completes on another broker.
