# In a shard outage, a native producer's keyed records wait 3 s per topic and minute

**Status:** open.

**Found by:** the model-run native client recheck.

**Symptom:** A thread sends one keyed record per minute to eight affected topics and a healthy one, and awaits each. A round takes 24 s, against 0.3 s before
8e962888 and 0.2 s without keys. G4 says that such a thread blocks only once, for about 5 s.

**Cause:** `TopicWriter.addRecord` starts the range count timer whenever a record comes more than 5 s after a sweep, even if the previous lookup failed.

**Fix:** None yet. Skipping the wait while `lookupFailure` is retryable would leave one wait per topic and outage.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `IdleProducerOutageTest.delaysRecordsAtMostOncePerOutage` is expected to fail: the second burst of an outage also takes 3 s.
