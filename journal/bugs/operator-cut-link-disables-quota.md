# One cut link between two brokers disabled a storage quota

**Status:** fixed. A [slow answer](quota-slow-shard-leader-not-counted.md) still has a similar effect.

**Found by:** the model-run operator check.

**Symptom:** With the link between the measuring broker and a shard's leader down, a team stored 52 MiB at a quota of 10 MiB, and no append was refused.

**Cause:** `UsageCollector` asked each broker only directly, so it permanently missed that leader's shards. The range leaders still sealed segments into them.
Each seal lowered the measured sum while the sources stayed the same, so the estimate never grew.

**Fix:** `BrokerRelay` also carries `COLLECT_USAGE`, for measurements, queries and changes of settings.

**Failed attempts:** Rejected on paper: ignoring every decrease while a shard is missing. A team whose retention balances its appends would then be refused in any long shard outage.

**Cost:** Two measurements miss the broker before the relay starts, which adds about 4 s to the overshoot. The first `seglog usage` through either end of the link can still exit with 75.

**Test:** `QuotaOutageTest.countsShardWhoseLeaderHasNoLinkToMeasuringBroker` stored 481 records at a quota of 200 without the fix. The original reproduction is now refused after 11 MiB.
