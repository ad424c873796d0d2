# An isolated broker served a deleted topic's records to a new consumer

**Status:** fixed

**Found by:** the model-run topic check.

**Symptom:** For 5 s after a recreation, a broker that was cut off from its peers answered new consumers with records of the deleted topic.

**Cause:** It resolved the name from its cache, and served its replica until the read lease ended. A delete waits for only two replicas.

**Fix:** A read that starts behind the end needs a confirmation from the leader and an unfenced follower, or else from the shard. A delete fences two
of the three replicas, so it fails for a deleted topic. That covers names, ids and native subscriptions.

**Failed attempts:** A fresh lookup of the name was rejected: it misses fetches by id, and fails while the shard is down.

**Cost:** See [history-read-after-trim](history-read-after-trim.md). A consumer that continues at an isolated broker can still get the records that
were committed before the delete.

**Test:** `StaleReadTest.servesNoRecordOfDeletedTopicFromIsolatedBroker` failed without the fix. The original reproduction passes.
