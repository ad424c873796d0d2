# K28: storage quotas fail open

**Status:** open.

**Found by:** the project's own test runs.

**Symptom:** A prefix at its quota takes appends after brokers start, in a partition and with a dead shard. One overshoot was 209 MB.

**Cause:** The refusals are not stored, and a measurement counts only the brokers and shards that answer.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `QuotaRestartTest` shows it, and is marked as expected to fail.
