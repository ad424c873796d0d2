# After a lost connection, an invalid native batch fails the valid batches behind it

**Status:** fixed if the refusal arrived before the connection was lost. Open if the refusal was lost too.

**Found by:** the model-run native client check.

**Symptom:** The records of up to four batches behind an invalid one fail with `OUTCOME_UNKNOWN`, although they are valid and were not stored.

**Cause:** A lost connection marks each unanswered batch as possibly stored. The refused batch leaves a gap in the sequence, and a possibly stored batch must not get another sequence.

**Fix:** If every attempt of the first batch was refused and its sequence is abandoned, no broker can store a later batch of that epoch. `RangeWriter` sends those again in the next epoch.

**Failed attempts:** None was built for the open case. Trusting the refusal of a retry is unsafe: a delayed copy can become valid, through a config change or as its timestamp
comes within the limit, and be stored with its successors before the new epoch fences them. A safe fix needs a request that fences an epoch and returns its last sequence.

**Cost:** None.

**Test:** `ProducerCoreTest.storesValidRecordsIfConnectionClosesAfterRefusalOfEarlierBatch` fails without the fix. `storesValidRecordsIfRefusalOfEarlierBatchIsLost` is expected to fail.
