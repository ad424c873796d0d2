# One invalid record failed the valid records of its native batch

**Status:** fixed when the client and the leader both run 0.3.

**Found by:** the model-run core check.

**Symptom:** Of 200 records, one had no key in a compacted topic, or a timestamp beyond `message.timestamp.before.max.ms`. Up to all 199 others failed with
`INVALID_BATCH`, which is not retryable, although they succeeded when sent again.

**Cause:** The leader refuses a whole batch, and the producer passed that refusal on to each of its records.

**Fix:** The refusal names the records that violate the rule, in the new field `Failure.invalid_record_bitmap`. The producer fails those, starts a new epoch and resends
the others in order. A refusal names one rule, so each record gets the right message. If an earlier attempt may have stored the batch, all its records still fail with `OUTCOME_UNKNOWN`.

**Failed attempts:** None. Bisecting a refused batch would need no protocol change, and was not built: it takes up to two round trips per record, so
frequent invalid records would make the valid ones of their range time out.

**Cost:** An optional protocol field of one bit per record. A batch with invalid records takes one more round trip per violated rule, and the up to four batches behind it are
resent too. The leader scans a refused batch to its end.

**Test:** The three cases of `InvalidRecordTest` failed without the fix and pass with it. In the original reproduction, no valid record fails.
