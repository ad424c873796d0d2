# A plain batch with another tenant's producer id blocked that id in a range

**Status:** partly fixed

**Found by:** `ForgedTransactionTest`.

**Symptom:** The range refused the owner's transactional batches, for good if the plain batch had a high epoch.

**Cause:** Both kinds of batch share the producer's sequence state, and a range cannot refuse the plain one, because idempotent producers have random ids.

**Fix:** Sequence 0 of a transaction that the register has just confirmed replaces that state, if the range remembers no transaction of the id.

**Remains:** A version 1 producer that wrote the range over an hour ago continues its sequence, and can get a sequence error until its next epoch. Taking any sequence there would also admit a batch after a gap.

**Test:** `LateBatchTest.plainBatchWithItsProducerIdDoesNotBlockTransaction`.
