# A quota makes librdkafka fail stored records of other topics

**Status:** fixed

**Found by:** The model-run operator check.

**Symptom:** About 100 stored records of a topic without a quota failed with `UNKNOWN_SERVER_ERROR`, and others with `POLICY_VIOLATION`.

**Cause:** An epoch's first batch got a timeout after 100 ms while its append continued. Each refusal on another topic then renumbered that stored batch.

**Fix:** Only the comparison has a timeout, and a batch that has timed out is not stored. `EpochGuard` keeps the late outcome for the retry. The second symptom is
[history-stored-but-policy-violation](history-stored-but-policy-violation.md).

**Failed attempts:** Acknowledging the copy was rejected: the new epoch's sequence cannot advance without a stored batch.

**Cost:** A slow commit of such a batch delays its connection's later responses, like any other slow commit.

**Test:** `KafkaRenumberingTest.awaitsSlowCommitOfFirstBatchOfEpoch`, `storesNothingUntilRetryAfterSlowComparison` and `KafkaProducerInvariantsTest` failed without the fix.
The original reproduction passes.
