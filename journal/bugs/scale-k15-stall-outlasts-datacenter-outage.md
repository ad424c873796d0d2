# Appends stall when a data center returns from an outage (K15)

**Status:** open.

**Found by:** the project's own test runs at 1,000 brokers (K15), and the model-run scale check on one machine.

**Symptom:** With 91,000 active segments on 12 brokers that share two CPUs, appends waited for 28 to 48 s after a pause of 15 s had ended. At 1,000 brokers,
they stalled for 120 s, 20 failed, and 21 shards were still unavailable 70 s after the return. That run had no final check of the records.

**Cause:** From the code and metrics, not confirmed by a fix: a resumed leader seals all its segments at once (`LedRange.onReplicaLoss`), without the window and
the priority for waiting appends that recoveries have. The saturated CPUs then cause timeouts, retries and elections.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ResumedLeaderSealsTest.limitsConcurrentSealsOfIdleRanges` is marked as expected to fail. It shows the burst of seals. It cannot show the stall,
because the simulator charges no CPU time.
