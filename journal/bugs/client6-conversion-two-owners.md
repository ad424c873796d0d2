# A group's conversion gave ranges of a librdkafka member a second owner

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** A native or KIP-848 member joined a librdkafka `cooperative-sticky` group of two topics, and at once read and committed ranges that the old member still owned.
That member's next commit moved the offsets back, from 303 to 170. It showed in 6 of 6 attempts.

**Cause:** librdkafka starts a new entry whenever the topic changes in its list of partitions: `[(ta,[0,2]), (tb,[0,2,3,1]), (ta,[3,1])]`. Kafka's coordinator library puts the entries
in a map when it converts the group, and so keeps only a topic's last one.

**Fix:** `StickyAssignments` merges each topic's entries before a conversion, for every assignor. The other readers of assignments and owned partitions iterate over all entries:
the removal of withheld topics, the checks for added ranges and omitted topics, descriptions, and the library's handling of a classic join.

**Failed attempts:** None.

**Cost:** A conversion parses each assignment once more. If one has repeated entries, the conversion waits for the end of a rebalance, as it does for user data.

**Test:** `ClassicCompatibilityTest.keepsOwnerOfRepeatedTopicEntriesAtConversion` failed without the fix. The original reproduction has two owners in 0 of 3 attempts.
