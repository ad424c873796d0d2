# Deleted topics return in listings during a shard outage

**Status in 0.3:** fixed, except that a Java consumer, or an admin client with its own client id, gets them for up to 5 minutes if no replica answers.

**Status in 0.4:** Fixed; a deletion in the last seconds before the outage is a limit, as W14 (W15 of [the known losses](../known-losses.md)).

**Found by:** the model-run routes and upgrades check.

**Symptom:** Groups lost their members and coordinator, and their topics were deleted. With two voters down, Java's `listTopics` had 4 of the 12 again.

**Cause:** The groups' copies still knew the topics. `CatalogScan` asked for them also if a replica had answered without topics, and repeated their names for every client.

**Fix:** An empty page counts as an answer, and the groups' names are not kept for later listings.

**Failed attempts:** None.

**Cost:** None.

**Test:** The two `PatternOutageTest.omitsDeletedTopicOfGroupCopy` tests failed without the fix.
