# K14: one tenant's topics or connections can fill a broker

**Status:** fixed for the topics of one name prefix, and for a principal's connections and native requests; open for many prefixes. Topics have no owner, so a shard cannot tell one tenant with many prefixes from many tenants.

**Found by:** the project's own journal (memory-limits.md).

**Symptom:** Once one tenant's topics reach a shard's limit, other tenants cannot create topics there. On a broker full of connections, a new producer needed 112 s.

**Cause:** The limits on state apply to a shard or a broker as a whole. No quota limits how many topics a principal has, and the connection quota is optional.

**Fix:** `RangeReserve` keeps the last sixteenth of a shard's capacity for prefixes that have fewer ranges there than that sixteenth, and fewer than 256. A prefix ends at a name's first separator.
The leader proposes a larger prefix's command in a batch with a lower `max_range_count`, so no command changes.

**Failed attempts:** Rejected on paper: a refusal by the leader alone, after which a delayed attempt could succeed.

**Cost:** Large prefixes get 15/16 of a shard. A principal that may use many prefixes, or names without a separator, can still fill it, and so can one wide topic of a small prefix.

**Fix for principals:** Native requests count toward the principal's account in `request.memory.bytes`, which holds at most three quarters of it; a larger request is invalid. `ConnectionLimiter.checkReserve` keeps the last sixteenth of the
connections for principals that have few. Without security, a broker cannot tell tenants apart.

**Test:** `SharedCapacityTest.admitsFirstTopicOfTenantAfterAnotherHasFilledShards` and the two `admits` cases of `PeerSessionTest` failed without the fixes. `TopicMemoryTest` covers pipelined creates.
