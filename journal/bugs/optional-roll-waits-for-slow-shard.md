# A roll that nothing forces holds appends at a slow shard

**Status:** fixed, except for a shard that becomes slow during the roll.

**Found by:** the traces of the slowest appends at 1,000 brokers.

**Symptom:** During a decommission, appends waited for 4 to 25 s, nearly all in the topics of two or three shards.

**Cause:** A roll stopped its range's appends as soon as the shard had answered a read, however slowly.

**Fix:** Rolls for balancing, age, placement and a drain wait while their shard is much slower than the others. See [the design](../cold-and-slow-brokers.md#rolls-at-a-slow-shard).

**Cost:** Such a roll can start 30 s later.

**Test:** `SlowShardRollTest.defersHandoverUntilShardAnswersPromptly` had an append of 2.1 to 5.4 s without the fix.
