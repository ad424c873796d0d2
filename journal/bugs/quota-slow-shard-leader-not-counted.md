# A shard whose leader answers too slowly escapes a storage quota

**Status:** open

**Found by:** a simulator test written for the fix of the [cut link](operator-cut-link-disables-quota.md) that the model-run operator check found.

**Symptom:** With a round trip of 1.6 s between the measuring broker and a shard's leader, a team stored 341 records at a quota of 200.

**Cause:** Each measurement times out after 1.5 s, but the shard still commits seals. A sealed segment leaves its range leader's sum and enters none that is measured, so
`QuotaEstimate` takes it for freed space.

**Failed attempts:** The relay does not start, because a direct ping succeeds within 2 s. Rejected on paper: adopting the estimates of the shard's leader, which measures by itself.
Each broker would repeat the other's estimate, so neither could fall. A fix needs range leaders to report the bytes that they have sealed into each missing shard.

**Cost:** The shard's topics can exceed their quota while this lasts. A leader with 0.9 s of delay on all its links lost its leadership in the simulator, and the quota held.

**Test:** `QuotaOutageTest.countsShardWhoseLeaderHasSlowLinkToMeasuringBroker` is expected to fail. It tries eight start times, because six seeds stored 221 to 298 records, and two of them met the limit of 236.
