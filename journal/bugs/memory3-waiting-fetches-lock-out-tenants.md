# One tenant's waiting fetches stopped the Kafka clients of the others

**Status:** fixed

**Found by:** the model-run check of the memory fixes.

**Symptom:** A tenant left 13 fetches with long lists of forgotten partitions waiting per broker. Other tenants' topics of more than two ranges had no leader in
Metadata until it disconnected. No release had this bug.

**Cause:** A waiting Fetch kept its decoded entries and their reservation for any `max_wait_ms`. One client could take all of `request.memory.bytes`, and
Metadata needed the same memory for its lookups. Requests that wait for an unavailable shard could fill it likewise.

**Fix:** A Fetch drops its entries once its session has applied them. Reservations belong to the account of a principal, or of a connection without security.
`RequestGate` stops admitting below the limit, earlier for one account and for pipelined requests. Metadata lookups have a reserve of their own.

**Failed attempts:** Rejected on paper: capping `max_wait_ms` only makes the tenant resend. Releasing the entries alone fails for requests that are pipelined
behind the waiting one.

**Cost:** One principal's requests pause at five eighths of the budget. Waiting batches may take a quarter of it instead of half. Native requests have no account.

**Test:** `RequestBackpressureTest.releasesEntriesOfWaitingFetch`, `leavesMemoryBesideRequestsBehindWaitingFetches` and `describesTopicWhileBudgetIsFull` fail
without the fix. `MemoryBudgetTest` covers the accounts. The original reproduction passes.
