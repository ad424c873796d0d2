# One cut link stopped ListTransactions

**Status:** fixed

**Found by:** the model-run check of the fix for [omitted transactions](transaction-listing-omits-open-transaction.md), which had caused it.

**Symptom:** With the link between brokers 0 and 3 cut, ListTransactions timed out, although all brokers were alive and all transactions committed.

**Cause:** The lowest broker lists, and it called each broker directly. The others pinged it directly. The search for the outcomes of a recovered register had the same mistake.

**Fix:** All three use `BrokerRelay.queryBroker`, which repeats a call through a third broker after a link failure. Leaving the relay to the client's next attempt was rejected: a description would lack the unreachable leader's partitions, without an error.

**Cost:** The first query after a cut waits for the direct call to fail.

**Test:** `TransactionQueryTest.listsAndDescribesTransactionAcrossCutLink`. The relayed search has no test of its own.
