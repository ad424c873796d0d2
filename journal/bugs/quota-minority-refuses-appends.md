# A minority of the brokers refuses topics far below their quota

**Status:** fixed

**Found by:** the model-run check of the fixes. It is a regression of the fix for [K28](k28-quota-fails-open.md).

**Symptom:** With three of five brokers killed, a topic of a healthy shard took no append after 15 s, although its prefix had used none of 100 GiB.

**Cause:** A measurement that missed a shard and reached fewer than half of the brokers was discarded, so every lease ended.

**Fix:** Every measurement has a result. A minority counts its growth twice, as exactly half did. Its result does not apply at brokers that it did not count,
and it adopts the estimates of the majority once it reaches them.

**Failed attempts:** None. A share in proportion to the brokers would bound the overshoot better, but would leave 0.3% of the space to three of 1,000 brokers.

**Cost:** Each side of a partition without a majority can add half of the space that remained at its start, unseen by the others. A team at its quota stays
refused.

**Test:** `QuotaOutageTest.minorityOfBrokersUsesHalfOfTheRemainingSpace` failed without the fix. It and `minorityOfBrokersKeepsRefusingAtTheQuota` replace a
test that required the refusal below the quota. `keepsEstimateOfMajorityWhenMeasuringBrokerRejoins` covers the end of a partition.
