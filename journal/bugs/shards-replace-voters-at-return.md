# Every shard replaces a voter just as its data center returns

**Status:** fixed.

**Found by:** a model-run trace of `FailoverCostTest`.

**Symptom:** 16 shards made 39 configuration changes after the return. The new learners' logs delayed appends for up to 97 ms.

**Cause:** A shard keeps one silent voter of an absent data center. Once gossip reported any broker there alive, that voter was no longer needed, and it had not yet answered.
The balancing moves, which wait for stable shards, also became due on all leaders at once.

**Fix:** `ShardSupervisor` keeps that voter for 5 s more. The pause of 30 s after a return now covers moves of voters too.

**Cost:** A voter that stays silent is replaced 5 s later.

**Test:** `FailoverCostTest.longOutageRestoresThreeCopiesAndReturnsWithoutStall` requires no change within 25 s.
