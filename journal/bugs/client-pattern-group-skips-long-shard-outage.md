# A KIP-848 pattern lost its topics in a long shard outage

**Status:** fixed

**Found by:** the model-run check of clients.

**Symptom:** After an outage of 60 to 90 s, a `latest` member of `orders-.*` had skipped 100 of 100 records.

**Cause:** The coordinator replaced the matching names with a listing that lacked the shard, and closed the topic as unused a minute later.

**Fix:** A tracked topic keeps matching until its own lookup says that it is absent.

**Failed attempts:** None.

**Cost:** None.

**Test:** `PatternOutageTest.leavesUncommittedRangeWithKip848PatternMemberInLongOutage` failed without the fix, 89 s into the outage.
