# Group members skipped the first records of a recreated topic

**Status:** fixed. For classic members it was a regression from 0.2.

**Found by:** the model-run client check.

**Symptom:** Of 150 records, a default Java member skipped 28 in the classic protocol, and 4 under KIP-848.

**Cause:** The coordinator takes the deleted topic from its members, so they lose the position whose epoch leads to the first record. They then find no commit, and
apply `auto.offset.reset=latest`.

**Fix:** `TrackedTopic` records that Kafka members had the deleted topic. OffsetFetch then returns 0 for each uncommitted partition of its successor, for 5 minutes
in which that is assignable, while the group has members. Native members already start there.

**Failed attempts:** None was built. A stored commit of 0 was rejected: a consumer that never commits would read the whole topic again at every start.

**Cost:** Within those minutes, such a consumer does so after a rebalance, and Kafka tools can show an offset that no member has committed. A crash of the
coordinator is [another bug](groups-coordinator-loss-drops-restart-marks.md). Group snapshots and fetch responses have one more optional field.

**Test:** `GroupTopicChangeTest.startsClassicMemberAtFirstRecordOfRecreatedTopic` and `startsKip848MemberAtFirstRecordOfRecreatedTopic` failed without the fix. In the
original reproduction, neither member skips a record.
