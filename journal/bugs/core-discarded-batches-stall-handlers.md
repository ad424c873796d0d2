# An ended assignment's batches stop a native consumer's handlers

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** A consumer with a full poll buffer unassigned its only range, and assigned it again with a `RecordHandler`. The handler got none of 400 records in
40 s, and no error. With one further `poll`, it got all.

**Cause:** `PollBuffer.closeSource` only marks the source. Its entries count in `bufferedBytes` until a poll removes them, so the core stays paused.

**Fix:** None yet. `closeSource` could remove the entries and release their bytes.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `HandlerAfterPollTest` is expected to fail: the handler gets 0 of 100 records in 60 s.
