# The last broker of 0.2 never learned of its removal

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** The last broker of 0.2 was decommissioned, or declared lost while paused. It did not exit, stayed ready, and listed only itself in Kafka's Metadata, so producers that
bootstrapped from it failed every record.

**Cause:** Its exclusion enabled the [refusal of 0.2](operator-lost-disk-ends-upgrade-early.md), which dropped the datagrams and synchronization requests whose answers report an exclusion.

**Fix:** The refusal is reverted.

**Failed attempts:** Exempting lost and removed storage ids from the refusal fixed this bug, in the tests and on real processes. It was dropped with the refusal, which had a
[worse regression](native-refused-broker-leads-shards.md).

**Cost:** The bug that the refusal fixed is open again.

**Test:** The three `stopsLastMemberOfPreviousRelease...` cases of `ReleaseAdmissionTest`. They failed with the refusal. In the original reproduction, the broker now exits with 3 and no record fails.
