# The audit prolonged the outage after a power loss with one failed disk

**Status:** fixed

**Found by:** the model-run check of the disk fixes.

**Symptom:** With 64 shards, a broker with a new disk joined after 170 s instead of 65 s, and the shards in which it votes had no quorum until then. With 10,000 segments it took 262 s.

**Cause:** A regression of `operator-restore-hides-missing-replicas`. The exclusion waits until every broker has audited every shard that answers. The audit sent one request at a
time, so each shard without a quorum cost a timeout of 3 s in every round of pages.

**Fix:** The audit's queue waits at most 50 ms for a page. A shard whose step has failed retries on its own timer, and returns to the queue once it answers. The exclusion needs the same evidence as before.

**Failed attempts:** None.

**Cost:** A broker can have one pending request per shard instead of one in all. Each shard without a quorum still delays the first round by 50 ms.

**Test:** `AuditDuringShardOutageTest` fails without the fix (171 s). The original reproduction passes.
