# Two clusters without an initialization id can merge

**Status:** open.

**Found by:** the project's own journal.

**Symptom:** Two groups of brokers with one `cluster.id` were each initialized by release 0.1, and meet before either has its id. Their shard maps
merge, and replicas are deleted.

**Cause:** A cluster of release 0.1 gets an id only once all of its brokers are upgraded. Until then, both groups announce the same placeholder.

**Fix:** None. Keep such groups apart until one of them is fully upgraded.

**Failed attempts:** No code was tried. A hash of the stored plan could serve as the id, but brokers that joined later lack the plan, and release 0.1
compares nothing.

**Cost:** None.

**Test:** `SecondInitializationTest.keepsAcknowledgedRecordsIfNeitherClusterHasId` is expected to fail.
