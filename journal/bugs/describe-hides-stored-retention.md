# `topic describe` prints unlimited retention where a limit is stored

**Status:** fixed. **Found by:** the model-run check that followed the documents as a user.

**Symptom:** A compacted topic with `retention.ms=1000` was described with `retention.ms=-1`. Adding `delete` to its policy looked harmless, and removed all records.

**Cause:** The report printed the effective config under the names of the stored keys. The effective retention is also unlimited while a shard recovery has suspended cleanup, which is when the manual says to check it.

**Fix:** It prints the stored values, as DescribeConfigs does.

**Test:** `RecordRulesTest.describesRetentionThatCompactedTopicStoresWithoutApplyingIt` failed without the fix.
