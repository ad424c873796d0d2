# An append after an acknowledged alter is checked against the old config

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** On three healthy brokers, a client waited for `alterTopic` and then sent one record. After `max.message.bytes` was raised, 32 of 90 valid records
failed with the non-retryable `BATCH_TOO_LARGE`. After `cleanup.policy=compact`, 24 of 90 keyless records were stored. With a delay of 700 ms, none of 30 was.

**Cause:** An alter is acknowledged at its commit. The range's leader keeps the old config until it has received the notice of `RangeChangeNotifier` and has
read the range again.

**Fix:** None yet. The reply could wait, with a timeout, for those reads. Otherwise the delay needs to be documented.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `SendAfterAlterTest` is expected to fail: with a network latency of 2 ms, records within the new limit get `BATCH_TOO_LARGE`.
