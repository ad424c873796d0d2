# 25 records/s per broker fill the hosts of 1,000 small brokers

**Status:** open. It is reduced, but not by the intended half.

**Found by:** The model-run scenarios at 1,000 brokers.

**Symptom:** Ten brokers kept four cores 75 to 80% busy before any fault, and had a p99 of 20 s at 300 records/s each.

**Cause:** No record shares a packet, a wakeup or a commit with another, and half of the packets serve no record. Each scrape of the metrics also allocated 24 MB.

**Fix:** Fewer ReadIndex messages, rumors, heartbeats, timer wakeups and samples of ranges, and a scrape without that allocation. [The journal](../light-load-cost.md) has each gain and cost, and what remains.

**Test:** `LightLoadCostTest`, `GossipScaleTest.spreadsFalseSuspicionInFewDatagrams`, `IdleLinkTest.carriesOnlyHeartbeats`, `FollowerReadTest.sendsSparseNoticesWithoutTimer` and `MetricsPageTest` each failed without
its change. No test shows the remainder, because it needs real packets and CPU time.
