# Deletions in a paused broker delete recreated topics if the backlog takes over 2 s to read

**Status:** fixed

**Found by:** the model-run check of the fixes.

**Symptom:** 2,000 librdkafka deletions timed out in a paused broker, and another client recreated the topics. The resumed broker deleted about half of them.
With an earlier call that waited for a shard without a quorum, 300 deletions were enough.

**Cause:** A connection is not read while 64 calls are pending, and each refusal takes 100 ms. `PauseBacklog` treated every request that was read 2 s after the pause as new.

**Fix:** `SendTimeBound` records when a connection's backpressure began, and `PauseBacklog` compares that time with the pause.
The record ends when a response finds no other request unanswered or unread, or after 2 s without backpressure.

**Failed attempts:** On paper, only the 2 s without backpressure. A client that at once repeats more than 64 refused calls would be refused forever.

**Cost:** A new trim or conflicting change that is pipelined behind such a backlog gets a retriable error.

**Test:** `PausedBrokerBacklogTest.refusesBacklogThatTakesSecondsToRead` failed without the fix.
