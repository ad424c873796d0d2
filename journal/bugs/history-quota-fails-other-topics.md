# A quota refusal fails new records of another topic

**Status:** fixed for records that are newer than the producer's earlier ones, which is the default. Open for event times that do not increase.

**Found by:** The model-run history check.

**Symptom:** Nine new records in a row failed with `UNKNOWN_SERVER_ERROR` on a topic without a quota.

**Cause:** The refusal started a new epoch. Retention had removed the producer's last batch, and only a former connection knew that it was acknowledged.

**Fix:** The producer state holds the greatest timestamp of the epoch. A newer first record is no copy, and needs no comparison.

**Failed attempts:** Comparing the timestamp with the leader's time of the append was rejected, because a client's clock can be ahead. For an older record whose possible
original is removed, no answer is safe but the refusal.

**Cost:** 8 bytes per table slot, in a second array that each append touches, and up to 11 per snapshot entry. Snapshots of more than 12,000 producers, and compressed batches
with `LogAppendTime`, have no timestamp.

**Test:** `KafkaRenumberingTest.storesNewerRecordAfterMoveAndRemovalOfEarlierOnes` and `KafkaProducerInvariantsTest` failed without the fix. The original reproduction passes.
`storesOlderRecordAfterMoveAndRemovalOfEarlierOnes` is expected to fail.
