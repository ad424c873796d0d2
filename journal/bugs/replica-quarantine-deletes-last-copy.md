# A broker deleted the quarantine that held the last copy

**Status:** fixed

**Found by:** the model-run replica check.

**Symptom:** After a power loss, a broker with a damaged catalog deleted `damaged-ID`, which held 58,000 of 60,000 records alone.

**Cause:** The directory was excluded without evidence, as in [operator-mount-point-replaces-last-copy](operator-mount-point-replaces-last-copy.md), and the exclusion
alone caused the deletion.

**Fix:** The exclusion now needs evidence. The deletion also waits until every shard answers, every broker has finished its audit, and no segment is unreadable or
stalled, so it does not follow from a `declare-lost` either.

**Failed attempts:** None. Waiting for three copies was rejected: on three brokers, the repair can need the space of the quarantine.

**Cost:** Any unreadable segment keeps every quarantine.

**Test:** `LastCopyTest.keepsQuarantineAfterPowerLoss` fails without the fix. The original reproduction passes.
