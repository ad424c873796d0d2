# After a rolling restart, ranges stayed on full brokers

**Status:** fixed.

**Found by:** the model-run scale check.

**Symptom:** With brokers at 57% of `replication.range.state.bytes`, a graceful rolling restart left some with all the ranges that they can lead and
others with none. Appends to the remaining ranges failed with `OVERLOADED`, and `cluster status` exited with 0.

**Cause:** Only the admission of a request counted ranges. Neither a stopping broker's choice of successors nor the shard's choice for an idle range
did, and nothing moved a refused range.

**Fix:** Gossip reports a broker at its range limit, and handovers avoid it. A full broker still reads a requested range from its shard, for up to 512
at a time per data loop, and hands it to a broker with memory. Only if there is none, it refuses the range, which health reports as unavailability.

**Failed attempts:** None.

**Cost:** A refusal takes one shard read. A broker counts as full once one of its data loops is, so the last few percent of a cluster's capacity are
usable only by ranges that are already placed there. `BrokerLoad` has two new optional fields.

**Test:** `RangeCapacityRestartTest`, and the redirect in `BackpressureTest`. The original reproduction passes.
