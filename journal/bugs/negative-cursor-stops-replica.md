# A listing of replicas from a negative range index stops a shard replica

**Status:** fixed.

**Found by:** `RequestFuzzTest` at seed 3, once it addressed every shard. One of its random operations had split the first shard, and most later ones never reached their topic.

**Symptom:** The shard's leader stopped its replica after an `ArrayIndexOutOfBoundsException`. Only a broker can send this request, and none sends such a cursor.

**Cause:** `SealedSegments.findSegments` used the cursor's range index unchecked.

**Fix:** A negative index is before the topic's first range.

**Test:** `RequestFuzzTest.survivesListingFromNegativeRangeIndex` failed without the fix.
