# Pattern subscriptions lost their topics in a shard outage

**Status:** fixed

**Found by:** the model-run check of clients.

**Symptom:** After an outage of 60 to 90 s, a `latest` member of `orders-.*` had skipped 100 of 100 records.

**Cause:** The coordinator replaced the matching names with a listing that lacked the shard, and closed the topic as unused a minute later.

**Fix:** A tracked topic keeps matching until its own lookup says that it is absent.

Classic members of librdkafka 2.0.2 and kafka-python 2.0.2 match their patterns themselves, and had the same fault: a metadata refresh during the outage made them skip 100 of 100 records. Only Java got the last known routes in a listing.
Now every listing that may be a consumer's has them, after the topic's error. Both then skipped none, in one run each.

**Failed attempts:** None.

**Cost:** A listing through such a consumer shows an unavailable topic twice, or only with its last known partitions. It still has the shard's marker.

**Test:** `PatternOutageTest.leavesUncommittedRangeWithKip848PatternMemberInLongOutage` failed without the fix, 89 s into the outage. `listsPartitionsForConsumersOfOtherLibraries` covers the listings.
