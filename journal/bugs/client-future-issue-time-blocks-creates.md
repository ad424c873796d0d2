# One tenant stopped all topic creation on a shard

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** After 66,000 topics with an issue time ten years ahead were created and deleted, the shard refused every create, also after restarts.

**Cause:** A delete added the topic's issue time to the history unchecked, and its eviction raised the replicated horizon to that time.

**Fix:** From command version 4, a history stores a time that is over 5 s ahead of the shard's upper bound as that bound, and expires entries by the lower bound.
It lowers a horizon and entries that are already in the future, so a blocked shard recovers with its first create after the upgrade.

**Failed attempts:** None was built. Refusing all future issue times would stop every create through a broker with a fast clock, even on a quiet shard.

**Cost:** While a history evicts recent requests, it refuses issue times over 5 s ahead. The copy of such a request is no longer recognized if it was evicted and arrives later than its skew.

**Test:** `FutureIssueTimeTest`. It failed without the fix. The original reproduction now passes.
