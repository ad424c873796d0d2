# A gap at the end of a range ended kafka-python 2.0 consumers

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** After an unclean seal without a later append, `poll` raised `IndexError` (DUR-3, KAF-3).

**Cause:** The fix of `review-kafka-fetch-trailing-gap` sent a lone empty batch to every client. That library takes the last record of every response that has a batch.

**Fix:** Fetch 4, the only version that it uses, gets no empty batch.

**Failed attempts:** None.

**Cost:** The position of such a client stays before the gap until a record follows it.

**Test:** `ReadersAtGapTest.sendsNoEmptyBatchInFetchVersion4` fails without the fix.
