# K10: `usage` misses or doubles a segment that is sealed during the query

**Status:** open.

**Found by:** the project's own test runs.

**Symptom:** One answer was off by 16.9%. Separately, a group's lag includes the gap of an unclean seal.

**Cause:** Shards report sealed bytes and range leaders report active bytes, at different times, and the sums do not name the segments.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `UsageDuringSealTest` shows it, and is marked as expected to fail.
