# A stop or pause fails native appends to topics that were recreated earlier

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** 3,000 topics were recreated. 2 s later, one broker stopped gracefully while a producer that knew the old topics sent one record to each. 44 to 63
failed with `OUTCOME_UNKNOWN`, and 103 to 120 with a pause instead of the stop.

**Cause:** The first record goes to the cached route of the deleted topic. If that connection closes or is silent, `RangeWriter.handleFailure` marks the batch
as possibly stored. The retry learns `UNKNOWN_TOPIC`, and the producer cannot tell that the delete preceded the send, so it fails the batch.

**Fix:** None yet. The client alone cannot tell this history from one in which the old topic stored and delivered the record just before its deletion, where a resend
would deliver it twice. A lookup would have to report a lower bound of the new topic's age, from a monotonic clock, for the producer to compare with the age of its first attempt.

**Failed attempts:** None was built.

**Cost:** None.

**Test:** `SendAfterRecreationTest` is expected to fail. It pauses the former leader.
