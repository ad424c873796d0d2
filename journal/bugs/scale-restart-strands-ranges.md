# After a rolling restart, ranges stay on full brokers

**Status:** open.

**Found by:** the model-run scale check.

**Symptom:** With brokers at 57% of `replication.range.state.bytes`, a graceful rolling restart leaves some with all the ranges that they can lead and
others with none. Appends to the remaining ranges fail with `OVERLOADED`.

**Cause:** Only the admission of a request counts ranges. Neither a stopping broker's choice of successors nor the shard's choice for an idle range
does, and nothing moves a refused range.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `RangeCapacityRestartTest` shows it, and is marked as expected to fail.
