# After one failed lookup, a native producer keeps the old range count until the next sweep

**Status:** fixed.

**Found by:** the model-run native client recheck.

**Symptom:** Idle producers resume during a shard outage of 5 s, two minutes after ranges were added. All 48 topics still map keys by the old count 35 s after
the outage and 162 s after the alter, with a record every second. The documented bound is about a minute. A producer that was idle after an outage also ignored
ranges that were added after it.

**Cause:** `TopicWriter.handleLookup` repeats a failed lookup only for unrouted records. The old count routes all of them, so the next lookup follows the next sweep.
Until then the shard also counts as unavailable, so no record waits for a lookup.

**Fix:** `UnavailableShards` repeats one lookup per shard, with a backoff of up to 5 s, until the shard answers. A topic's lookup stays due until it is answered, so
its next record after the outage starts one. As after a sweep, keyed records wait for it only after a pause of 5 s.

**Failed attempts:** None. Expiring the shard's entry was not built: it would bring back [the waits](native-keyed-sends-wait-in-shard-outage.md) in a long outage.

**Cost:** One repeated lookup per producer and unavailable shard, even if the producer is idle. After an outage, each topic whose lookup failed is looked up with its
next record. Keys can use the old count for about 8 s after the outage.

**Test:** The three `uses...` cases of `IdleProducerOutageTest` fail without the fix. `ProducerCoreTest.repeatsFailedLookupAtLimitedRateUntilClosed` bounds the lookups.
