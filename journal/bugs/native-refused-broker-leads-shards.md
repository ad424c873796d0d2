# A refused broker of 0.2 led shards, whose topics then took no appends

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** The last upgraded broker was started with 0.2 again, on its own directory. It was refused, but led 3 of 16 shards within 5 s. While it ran, 14 of 64 topics failed every append
that needed a new segment with `RANGE_UNAVAILABLE`. Status reported all shards as available.

**Cause:** The [refusal of 0.2](operator-lost-disk-ends-upgrade-early.md) covered only gossip. The broker was still a voter, and could win each shard that had no command of version 4 yet.
It had not joined, so as leader it had no live broker on which to open a segment.

**Fix:** The refusal is reverted.

**Failed attempts:** None was built. `Hello` has no release, so a refusal of Raft traffic would have to wait for the sender's gossip, by which time the sender may lead.
Granting votes only to processes that gossip knows would make every election depend on gossip. Release 0.2 exits only if every seed refuses it, which never happens to a broker that is a seed.

**Cost:** The bug that the refusal fixed is open again.

**Test:** `CommandVersionTest.electsOnlyJoinedBrokersAfterLateDowngrade`. It failed with the refusal. The original reproduction now passes.
