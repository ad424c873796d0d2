# After one failed lookup, a native producer keeps the old range count until the next sweep

**Status:** open.

**Found by:** the model-run native client recheck.

**Symptom:** Idle producers resume during a shard outage of 5 s, two minutes after ranges were added. All 48 topics still map keys by the old count 35 s after
the outage and 162 s after the alter, with a record every second. The documented bound is about a minute.

**Cause:** `TopicWriter.handleLookup` repeats a failed lookup only for unrouted records. The old count routes all of them, so the next lookup follows the next sweep.

**Fix:** None yet. After a retryable failure, later records could start another lookup at a limited rate, without waiting for it.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `IdleProducerOutageTest.usesAddedRangesAfterShortOutage` is expected to fail: 30 s after the outage, 100 keys go to one of four ranges.
