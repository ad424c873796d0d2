# Kafka's ListGroups omitted groups without an error

**Status:** fixed

**Found by:** the model-run scale check, and the project's own journal for the shard outage.

**Symptom:** It listed 500 of 600 groups. In a shard outage, it also returned a subset as a success.

**Cause:** The listing read 50,000 pairs of group and topic, and the Kafka handler dropped its list of problems.

**Fix:** The handler pages through all entries and keeps only the names of its own groups. If a shard does not answer, it fails with
`COORDINATOR_LOAD_IN_PROGRESS`.

**Failed attempts:** None.

**Cost:** Kafka clients cannot list groups during a shard outage. Each broker reads all entries.

**Test:** `GroupScaleTest.listsGroupsBeyondFirstPageOfEntries` and `refusesKafkaListingWhileShardIsUnavailable` failed without the fix. The original
reproduction passes.
