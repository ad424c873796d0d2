# DescribeTransactions failed with any shard, and scanned the cluster per id

**Status:** fixed, except for idle version 2 ids in an outage

**Found by:** the model-run check of the fix for [omitted transactions](transaction-listing-omits-open-transaction.md), which had caused it.

**Symptom:** While three of seven shards had no quorum, no id with an open transaction on a healthy topic could be described. Describing 2,000 ids beside 40,000 ranges took 5.6 to 12 s, against 0.2 to 0.6 s on 0.4.

**Cause:** Each id ran its own listing of all brokers and shards, and any problem of that listing refused the id.

**Fix:** The ids of a request share one listing. A problem refuses only an id whose state depends on it: one for which no range reports an open transaction, and whose owner has begun no version 1 transaction.

| Option | Result |
|---|---|
| The register and the coordinator's hints, as in 0.4 | Rejected. A version 2 transaction begins without a write to the register, and hints are a cache, so an open transaction can appear ended. |
| `Ongoing` for every id in doubt | Rejected: a wrong answer for idle ids |
| A mark in the register | Exact and independent of the cluster, but a write more for each version 2 transaction. Not built. |

**Remains:** A request still costs one listing, which grows with the brokers and ranges. In an outage, an idle version 2 id is refused retryably, and an open transaction can lack the affected partitions.
The register's state is trusted for an owner that has begun a version 1 transaction, so that owner must initialize again before it uses version 2.

**Tests:** `TransactionQueryTest.describesIdsWhileUnrelatedShardIsUnavailable` and `describesIdsOfRequestWithOneListing`.
