# One fast clock deleted records before their retention

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** With the shard leader's clock 10% fast and `retention.ms=40000`, records were deleted at an age of 36.5 s. A slow clock had the same
effect, by stamping seals too early.

**Cause:** `ShardClock` advanced the voters' readings with the leader's own monotonic clock, for a minute or more.

**Fix:** A batch that seals a segment, applies retention or starts a compaction takes its time from a `ClockSample`: wall-clock readings of a
majority, taken after the commands arrived, and not extrapolated. The extrapolated bounds only schedule.

**Failed attempts:** A margin for drift was rejected: it bounds no rate, and not a suspended host either.

**Cost:** One round trip to a majority of the voters before each such batch, and for the batches behind it. If readings disagree, it waits up to 250
ms for the other voters.

**Test:** `RetentionClockTest.keepsRecordsWhileOneClockRunsFast` and `keepsRecordsThatShardLeaderWithSlowClockSealed` failed without the fix. The
original reproduction passes.
