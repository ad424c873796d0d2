# A trim to the end freed nothing below the quota

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** With a quota of 10 MiB, 9.4 MiB were appended and trimmed. They stayed stored, and after 1 MiB more every append failed with
`STORAGE_QUOTA_EXCEEDED`.

**Cause:** Only sealed segments are deleted, and `SegmentAgeLimit` sealed a wholly trimmed active segment only while the topic was refused.

**Fix:** `RangeLeaderStateMachine.raiseStartOffset` rolls a wholly trimmed active segment, with or without a quota. A trim is acknowledged after that call, so later appends
go to the successor. If an append overtakes the trim, the offset is no longer the end, and the segment stays until a later trim or retention.

**Failed attempts:** Removing the quota condition from `SegmentAgeLimit` was rejected on paper. It is evaluated up to a second later, so an append right after
the trim would keep the segment.

**Cost:** One roll per trim to the end of a range with new records. Appends wait for its Raft round.

**Test:** Three of the four cases of `TrimmedSpaceTest` fail without the fix. The original reproduction stores 0 bytes after the trim.
