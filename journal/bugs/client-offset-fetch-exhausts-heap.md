# One OffsetFetch request exhausted the heap

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** A request of 190 KB that named a group with 5,000 offsets 10,000 times, each with another member id, ended the coordinator.

**Cause:** Only fully equal entries were merged, and all results were kept until the last one without any limit.

**Fix:** Entries are merged by group. Each group's offsets are reserved from `request.memory.bytes`, and a group that does not fit gets
`COORDINATOR_LOAD_IN_PROGRESS`, which clients retry. DescribeConfigs had the same shape, and reserves too.

**Failed attempts:** None.

**Cost:** A repeated group gets one answer. DescribeConfigs includes documentation only on request, as Kafka does.

**Test:** `ResponseMemoryTest.answersRepeatedGroupOnce` and `refusesGroupsBeyondBudgetRetriably` fail without the fix. The original reproduction
passes.
