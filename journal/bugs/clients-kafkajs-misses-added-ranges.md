# A busy KafkaJS group finds added ranges only after 5 minutes

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** With KafkaJS 2.2.4 and default settings, 8 of 8 groups of two members rebalanced about 285 s after their topic grew, and skipped about 1,500 records of an added range.
Eight idle groups rebalanced within 12 s.

**Cause:** `HeartbeatHandler.sendResponse` answers `REBALANCE_IN_PROGRESS` and closes the connection. KafkaJS commits and fetches on that connection, and a connection error
replaces the rebalance error, so it does not join. Its next heartbeats use up the five reports.

**Fix:** A leader other than Java or librdkafka gets one report per generation, and then `REBALANCE_IN_PROGRESS` without a disconnect until it joins. So dropped errors no longer
use up the reports. A connection that has sent KafkaJS's OffsetCommit 5 is not closed for a range at all, which keeps the commit before the join. aiokafka still gets the disconnect.

**Failed attempts:** A trial without any disconnect fixed KafkaJS, but aiokafka refreshes its metadata only after one. Two more were rejected on reading the clients: Heartbeat 3
does not identify KafkaJS, because kafka-python sends it too, and the commit alone misses a leader that has not committed on that connection.

**Cost:** None in a format. The reported generation is not handed over, so a new coordinator uses the next of the five reports. Without `fromBeginning`, a group still skips what an added
range stores until the rebalance, as on Kafka: 41 to 82 records in the runs below.

**Test:** In `ClassicRangeCountTest`, `keepsConnectionOfKafkaJsLeaderAfterReportOfAddedRange`, `refusesHeartbeatsAfterReportOfAddedRangeUntilLeaderJoins` and
`disconnectsUnknownLeaderOncePerGenerationForFiveGenerations` fail without the fix. In the original reproduction, 8 of 8 busy groups rebalanced after 8 to 17 s, and the idle ones
after 9 to 14 s. Eight busy groups that never commit took 9 to 14 s.
