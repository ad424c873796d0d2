# An ended assignment's batches stop a native consumer's handlers

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A consumer with a full poll buffer unassigned its only range, and assigned it again with a `RecordHandler`. The handler got none of 400 records in
40 s, and no error. With one further `poll`, it got all.

**Cause:** `PollBuffer.closeSource` only marks the source. Its entries count in `bufferedBytes` until a poll removes them, so the core stays paused.

**Fix:** `closeSource` releases the source's bytes at once, and batches that arrive for a closed source are dropped. Discarded entries are removed once they
exceed an eighth of the other entries' size, because a scan for each source would make the time to unassign many ranges quadratic.

**Failed attempts:** None.

**Cost:** Discarded batches of up to about an eighth of `bufferBytes` can stay in memory, uncounted, until a poll or a later scan removes them.

**Test:** `HandlerAfterPollTest`: without the fix, the handler gets 0 of 100 records in 60 s. `PollBufferTest` covers a late batch, a partly polled batch and
the deferred removal. The first two fail without the fix; the third guards against a double release by the fix.
