# A lowered `max.message.bytes` failed small records

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** For up to six minutes after the change, a running producer failed records of 100 bytes with `BATCH_TOO_LARGE`.

**Cause:** The producer filled batches to a cached limit, and failed a refused batch as a whole.

**Fix:** A refused batch of several records that no attempt can have stored is split: the writer starts a new epoch, halves its limit, batches its
records again and looks the topic up.

**Failed attempts:** None.

**Cost:** None without a refusal.

**Test:** `ProducerCoreTest.splitsBatchesAfterMaxMessageBytesIsLowered` failed without the fix and passes with it. The original reproduction passes.
