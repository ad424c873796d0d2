# In a shard outage, a native record of an unknown range blocked its topic

**Status:** fixed.

**Found by:** a model-run reading of the producer.

**Symptom:** After one record with a range index above the known count, no record of the topic was sent until that one expired, although the active segments took appends.

**Cause:** `TopicWriter` routed its waiting records strictly in order, and only a lookup can route or fail the first.

**Fix:** Records of known ranges overtake those of unknown ranges. The order within each range is unchanged.

**Failed attempts:** None.

**Cost:** A keyed record right after a record for a newly added range no longer waits for that lookup, so it uses the old count, within the documented minute.

**Test:** `ProducerCoreTest.unknownRangeDoesNotBlockOthersWhileShardIsUnavailable` fails without the fix.
