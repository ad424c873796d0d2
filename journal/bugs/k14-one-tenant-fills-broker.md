# K14: one tenant's topics or connections can fill a broker

**Status:** open.

**Found by:** the project's own journal (memory-limits.md).

**Symptom:** Once one tenant's topics reach a shard's limit, other tenants cannot create topics there. On a broker full of connections, a new producer needed 112 s.

**Cause:** The limits on state apply to a shard or a broker as a whole. No quota limits how many topics a principal has, and the connection quota is optional.

**Fix:** None. Only Kafka requests have a share per principal.

**Failed attempts:** None was made.

**Cost:** None.

**Test:** `SharedCapacityTest.admitsFirstTopicOfTenantAfterAnotherHasFilledShards` is expected to fail. It covers topics, not connections.
