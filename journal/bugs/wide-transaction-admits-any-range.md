# A version 1 transaction of over 1,024 ranges admitted batches in any range

**Status:** fixed

**Found by:** reading, when the register began to list the added ranges.

**Symptom:** A late batch could join such a transaction in a range that it had never added.

**Cause:** The register held at most 1,024 range hashes, and a full list stood for all ranges.

**Fix:** The register holds a bitmap per topic, which is exact and far smaller. An addition beyond 32 KiB is refused.

**Cost:** A new field. A version 1 transaction can no longer write more than about 2,300 topics.

**Tests:** `LateBatchTest.refusesBatchOfRangeThatWideTransactionHasNotAdded` and `refusesAdditionThatRegisterCannotList`.
