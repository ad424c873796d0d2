# A position skipped in a recreated topic whose name the shard had evicted

**Status:** fixed; names that an earlier release has forgotten remain

**Found by:** the project's own documents.

**Symptom:** After 16,384 later deletions in the shard, a Kafka position with a leader epoch kept its offset in a new topic of the same name.

**Cause:** A name that the shard did not remember counted as new.

**Fix:** Evicted names go into a Bloom filter, so the shard now errs only toward "recreated". A position with a lower epoch then restarts at the first record, and skips nothing.
Another cluster's epoch still restarts a consumer in such a topic: the request has only the number, which equals that of a position in the deleted topic.

**Failed attempts:** None.

**Cost:** 64 KiB per shard from its first eviction, and less with little memory. After hundreds of thousands of deletions, most new names count as recreated, as all did before 0.4.

**Test:** Two new cases of `TopicCommandsTest.remembersLatestDeletedNames` failed without the fix.
