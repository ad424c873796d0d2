# A librdkafka member skipped the first records of a topic that was absent for over a minute

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** A member of two topics skipped 2 and 13 of 200 records after one of them was absent for 80 s.

**Cause:** librdkafka omits an absent topic from its subscription. After a minute the coordinator closed the unused `TrackedTopic`, and lost
[its mark](client5-group-skips-recreated-topic.md). A short absence had the same effect if the member's next metadata refresh came late.

**Fix:** `RestartMarks` keeps the mark of a closed topic until the group uses the name again. A handover includes these marks.

**Failed attempts:** None was built. Keeping the topic tracked was rejected: a group with a pattern would look up each deleted topic every 5 s, for ever.

**Cost:** A group keeps its latest 1,000 marks, of 384 bytes each. A member that subscribes to such a name much later also starts at the first record. A group without
members for a minute was discarded with its marks, which is [another bug](recheck10-idle-group-skips-recreated-topic.md).

**Test:** `GroupTopicChangeTest.startsMemberAtFirstRecordOfTopicThatItOmittedWhileAbsent` failed without the fix.
