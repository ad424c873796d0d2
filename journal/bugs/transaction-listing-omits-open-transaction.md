# Kafka's transaction queries omit what is open

**Status:** fixed

**Found by:** reading.

**Symptom:** DescribeTransactions lacked partitions for 10 s after a change of the coordinator. It, ListTransactions and `seglog transaction list` omitted a transaction while its ranges changed leaders, and Flink's pooled naming uses that listing.

**Cause:** The first used the coordinator's hints. Otherwise only a range's current leader listed a transaction, and nothing noticed a range without one. A client also asks the brokers at different instants, between which a range can move.

**Fix:** One broker asks every broker and then every shard. The shard has the transactions of sealed segments, and names the process that leads each active one. If that has not answered, the listing is refused retryably.
A former leader keeps its entries until their transactions end, because it is fenced before its segment is sealed.

| Option | Result |
|---|---|
| Each broker lists its ranges, and each shard leader its seals | Rejected on paper. A shard's leadership can move between the client's requests too, and the removal of duplicates trusts a broker that the client may not ask. |
| Every broker returns the whole listing | Exact, but quadratic in the brokers, and Java's admin client returns every copy. |
| Digests of the active segments on both sides | Rejected on paper. In a large cluster some segment always rolls between the two. |
| A mark in the register | A write more for each version 2 transaction, and a scan of all ids for each listing |
| The lowest live broker lists | Chosen. Alone it would return an empty list to a client whose Metadata predates that broker's restart, so the next broker also lists for 15 s. |

**Cost:** A listing or description is one call per broker, data loop and shard, and a scan of all ranges. Any unavailable shard or stalled range refuses a listing ([descriptions differ](describe-transactions-depends-on-whole-cluster.md)), so Flink's pooled naming cannot restore a job until that ends.
A client can get duplicates for 15 s after the lowest broker's return.

**Remains:** As on Kafka, a client whose Metadata lacks a broker that the others have seen live for 15 s gets an incomplete result.

**On real brokers:** Java's admin client listed six open transactions in a loop across two kills and restarts: 925 exact results, 323 with duplicates, 6 failures, and no omission. The earlier code omitted none in that run either, so only the simulator shows the bug.
Ten seeds of the new test found that a restarted broker's answer to the ping passed for its predecessor's. The answer now has the incarnation.

**Tests:** `OpenTransactionTest.listsOpenTransactionOrFailsRightAfterRestartOfItsLeader`, `listsOpenTransactionOrFailsWhileItsRangeChangesLeaders` and `everyBrokerDescribesPartitionsRightAfterRestartOfCoordinator`.
