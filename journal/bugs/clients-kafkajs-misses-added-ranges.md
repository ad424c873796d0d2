# A busy KafkaJS group finds added ranges only after 5 minutes

**Status:** open.

**Found by:** the model-run client check.

**Symptom:** With KafkaJS 2.2.4 and default settings, 8 of 8 groups of two members rebalanced about 285 s after their topic grew, and skipped about 1,500 records of an added range.
Eight idle groups rebalanced within 12 s.

**Cause:** `HeartbeatHandler.sendResponse` answers `REBALANCE_IN_PROGRESS` and closes the connection. KafkaJS commits and fetches on that connection, and a connection error
replaces the rebalance error, so it does not join. Its next heartbeats use up the five reports.

**Proposed fix:** Keep the connection of a KafkaJS leader open; OffsetCommit 5 identifies it. Without the close, 8 of 8 busy groups rebalanced within 18 s. aiokafka still needs the close.

**Test:** `ClassicRangeCountTest.keepsConnectionOfKafkaJsLeaderAfterReportOfAddedRange` is expected to fail.
