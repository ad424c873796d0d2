# In a shard outage, a native producer's keyed records wait 3 s per topic and minute

**Status:** fixed.

**Found by:** the model-run native client recheck.

**Symptom:** A thread sends one keyed record per minute to eight affected topics and a healthy one, and awaits each. A round takes 24 s, against 0.3 s before
8e962888 and 0.2 s without keys. G4 says that such a thread blocks only once, for about 5 s.

**Cause:** `TopicWriter.addRecord` starts the range count timer whenever a record comes more than 5 s after a sweep, even if the previous lookup failed.

**Fix:** The producer records the shards whose lookup failed or outlasted the wait. Their topics do not wait until a lookup of that shard succeeds.

**Failed attempts:** None.

**Cost:** The first burst after an outage did not wait either, and used the last known range count, until [a later fix](native-failed-lookup-keeps-range-count.md).

**Test:** `IdleProducerOutageTest.delaysRecordsAtMostOncePerOutage` and `delaysOnlyFirstTopicOfUnavailableShard`.
