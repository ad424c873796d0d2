# A second `close` dropped pending records

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** With one thread in `Producer.close`, a second `close` of the producer or its client returned at once. The client then stopped its event
loop, and up to 20,000 futures never completed.

**Cause:** Only the call that set the `closed` flag waited. The same mistake was in `Producer.abort`, `ClientLoop.close` and `GroupConsumer.close`,
and an exception from one resource skipped the others.

**Fix:** Every call waits for one termination future, and `abort` ends a waiting `close`. The client closes all resources even if one throws. If any
is still open, as after an interruption, its records fail with `OUTCOME_UNKNOWN` before the loop stops.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ClientCloseTest` failed without the fix and passes with it. The original reproduction passes.
