# A full broker admitted ever more groups

**Found by:** the [combined simulation](../combined-simulation.md), at seeds 3107 and 3171.

**Symptom:** `seglog_state_bytes` reached 1.9 times `state.bytes`.

**Cause:** Groups counted toward `state.bytes`, but only `group.memory.bytes` refused them.

**Fix:** The groups' account also has a limit in the `MemoryTree`: what other state leaves of `state.bytes`. Every existing check of groups, members and topics uses the lower one, and so does the early unloading of idle groups.
A permanent refusal still depends only on `group.memory.bytes`.

Groups always get an eighth. Without that, a broker that is full of topics could not serve the consumers that the operator needs before a deletion. Refusing only new groups would have left the members and topics of existing ones unbounded.

**Cost:** With the default settings, a full broker has a twelfth of its heap for groups instead of an eighth. A group that moves to it beyond that waits.

**Test:** `GroupMemoryPressureTest.refusesGroupsAtStateLimitUntilOthersAreUnloaded`.

**What remains:** Seed 3171 passes. Seed 3107 reaches 1.35 times a `state.bytes` of 1 MiB, above its bound of 1.25: stored replicas and shards alone take 1.22 times the limit there, and groups their eighth.
