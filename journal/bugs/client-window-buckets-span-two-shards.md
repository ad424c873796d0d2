# The native client's request window had 512 buckets instead of 1,024

**Status:** fixed before its release.

**Found by:** the model-run check of the [window's fix](client-dead-shard-fills-request-window.md), by reading. It was not shown on real processes.

**Symptom:** With 1,024 shards, each bucket spanned two, so a full window of requests for a dead shard would delay all topics of its neighbor.

**Cause:** The shift assumed a name hash of 32 bits. It has 31.

**Fix:** The shift is 21.

**Test:** `AttemptWindowTest.hasOneBucketPerShardOfLargestCluster` failed without the fix.
