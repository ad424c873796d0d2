# Kafka's transaction queries omit what is open

**Status:** DescribeTransactions is fixed; ListTransactions is open

**Found by:** reading.

**Symptom:** DescribeTransactions lacked partitions for 10 s after a change of the coordinator. ListTransactions omits a transaction while its ranges change leaders, and Flink's pooled naming uses that listing.

**Cause:** The first used the coordinator's hints. For the second, only a range's current leader knows a version 2 transaction.

**Fix:** DescribeTransactions asks every broker, and fails retryably if one is silent. It can still lack a range that has no leader at that moment.

**Not built, for lack of time:** Shard leaders could list the open entries of their seals, and refuse while an active segment's leader is dead. A client asks the brokers at different instants, so a former leader would also have to list a transaction until it ends.
Marking each version 2 transaction in its register would be exact, but adds a write to every transaction, and a scan of all ids to every listing.

**Cost:** A description is one call per broker and data loop.

**Tests:** `OpenTransactionTest.everyBrokerDescribesPartitionsRightAfterRestartOfCoordinator`. `listsOpenTransactionOrFailsRightAfterRestartOfItsLeader` is expected to fail.
