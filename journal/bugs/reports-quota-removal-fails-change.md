# Removing an unsupported quota failed the whole change

**Status:** fixed in 0.5. **Found by:** the model-run check of other projects' bug reports.

**Symptom:** An entry that set `producer_byte_rate` and removed Kafka's other keys, as Strimzi's user operator does, got `INVALID_REQUEST`.

**Cause:** `ClientQuotaHandler` refused a key before it looked at the operation.

**Fix:** The removal of `request_percentage` or `controller_mutation_rate` is skipped. An unknown key is still refused, so that a typing error does not pass as a removal.

**Test:** `TenantOnboardingTest.ignoresRemovalOfUnsupportedQuota`.
