# A stored batch is reported as refused

**Status:** fixed

**Found by:** The model-run history check.

**Symptom:** A renumbered batch got `POLICY_VIOLATION` although it was in the log. The seeded test found the same with `MESSAGE_TOO_LARGE`.

**Cause:** `ActiveSegment` applied the quota, the size limit and the record rules before the search for a copy.

**Fix:** The search comes first.

**Failed attempts:** None.

**Cost:** A refused first batch of an epoch can cause a comparison.

**Test:** `KafkaRenumberingTest.reportsNoQuotaRefusalForStoredBatch` and `KafkaProducerInvariantsTest` failed without the fix. The original reproduction passes.
