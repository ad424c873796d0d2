# A shard whose leader answers too slowly escapes a storage quota

**Status:** fixed

**Found by:** a simulator test written for the fix of the [cut link](operator-cut-link-disables-quota.md) that the model-run operator check found.

**Symptom:** With a round trip of 1.6 s between the measuring broker and a shard's leader, a team stored 341 records at a quota of 200.

**Cause:** Each measurement times out after 1.5 s, but the shard still commits seals. A sealed segment leaves its range leader's sum and enters none that is measured, so
`QuotaEstimate` takes it for freed space.

**Failed attempts:** The relay does not start, because a direct ping succeeds within 2 s. Rejected on paper: adopting the estimates of the shard's leader, which measures by itself.
Each broker would repeat the other's estimate, so neither could fall.

**Fix:** Range leaders report, by shard, the bytes that they have sealed since the sender's previous check. The estimate keeps those of the shards that did not answer.
The interval between checks includes the measurement; without that, one run still stored 242 records.

**Cost:** While this lasts, that shard's retention frees no space in the estimate, so a team can be refused retryably below its quota. `UsageTables` has a new field, which earlier releases omit.

**Test:** `QuotaOutageTest.countsShardWhoseLeaderHasSlowLinkToMeasuringBroker` stored 383 records without the fix, against a limit of 236.
