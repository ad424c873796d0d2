# sarama and KafkaJS members skipped the records of a topic that was absent for a minute or two

**Status:** fixed. A move or restart of the coordinator is [another bug](groups-coordinator-loss-drops-restart-marks.md).

**Found by:** the model-run check of the fixes.

**Symptom:** Running members skipped 101 or 102 records of a recreated topic: sarama 1.22 in 8 of 8 groups after an absence of 75 to 130 s, and KafkaJS in 3 of 3 after 130 s.

**Cause:** Neither library can join while its topic is absent, so its member expires. After a minute the coordinator discarded the empty group with
[its marks](recheck7-long-absence-skips-recreated-topic.md).

**Fix:** `RestartMarkCache` keeps the marks of a discarded group. A deletion of the group removes them.

**Failed attempts:** None.

**Cost:** Up to a sixteenth of `group.memory.bytes` in addition, beyond which the oldest groups' marks are lost. The coordinator cannot tell a waiting application from one that was
stopped after the deletion, so that one also starts at the first record, however late it returns.

**Test:** `GroupTopicChangeTest.startsMemberAtFirstRecordAfterGroupWasEmptyDuringAbsence` failed without the fix. In the original reproduction, 0 of 8 members skip a record.
