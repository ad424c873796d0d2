# A shard without a quorum delayed the rolls, and so the retention, of other shards' topics

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** While a shard with 3,000 active segments had no quorum, a healthy shard's topic with `retention.ms=5000` kept its records for 109 s. The bound is 12 s.
Blocked recoveries had the same effect (86 s).

**Cause:** `RollScheduler` has one queue and one window for all shards. Each roll of the unavailable shard held the window until its timeout, and a blocked recovery or a
failing seal held it permanently. `SealWindow` and the request limit of `ReplicaReconciler` had the same mistake.

**Fix:** `ShardAvailability` marks a shard that answers nothing for the whole timeout of an operation. The sweeper skips its rolls, probes it once per second and sweeps when it answers.
Its ranges, and those whose recovery has failed, do not count as ranges in transition. Its seals get a window of their own. Its reconciliation requests fail at once,
apart from 16 that detect its return.

**Failed attempts:** None was built. A limit per shard was rejected, because it would multiply the load on healthy shards after a large failure.

**Cost:** A shard still holds the shared limits for one timeout of 2 s (5 s for a replica update). One read per second, data loop and unavailable shard.

**Test:** The three tests of `SharedLimitsTest` fail without the fix. `ShardRequestLimiterTest` fails if no shard is marked. In the original reproductions, the records are deleted after 11 s in both cases.
