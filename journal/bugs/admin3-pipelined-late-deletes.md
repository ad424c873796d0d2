# Late pipelined deletes after the 64th passed the fence

**Status:** fixed

**Found by:** the model-run check of the topic-change fix.

**Symptom:** 100 librdkafka deletes waited in a paused broker. After the resume, 34 of the last 36 deleted recreated topics with their records.

**Cause:** Each admitted request advanced the connection's time, as if the client waited for its response. The connection reads 64 requests at once, so later ones got a time after the resume.

**Fix:** Only the response to the newest request advances the time, and only if all others are answered and reading has not paused since it arrived.
A refusal waits 100 ms, so that the rest of a backlog arrives first.

**Failed attempts:** Rejected on paper: never advancing the time of a connection that has pipelined. The client could then never repeat a refused change.

**Cost:** 100 ms for each refused request. Requests that the network delivers further apart remain a [gap](admin3-topic-change-fence-gaps.md).

**Test:** `LateChangeInvariantTest.refusesPipelinedCopies` failed without the fix. The original reproduction now passes.
