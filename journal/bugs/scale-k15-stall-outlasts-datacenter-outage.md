# Appends stalled when a data center returned from an outage (K15)

**Status in 0.3:** fixed on one machine. The run at 1,000 brokers has not been repeated.

**Status in 0.4:** The run at 1,000 brokers was repeated. The remaining stall is a [known issue](../../docs/known-issues.md#every-client).

**Found by:** the project's own test runs at 1,000 brokers (K15), and the model-run scale check on one machine.

**Symptom:** With 91,000 active segments on 12 brokers that share two CPUs, appends waited for 28 to 48 s after a pause of 15 s had ended. At 1,000 brokers,
they stalled for 120 s, 20 failed, and 21 shards were still unavailable 70 s after the return. That run had no final check of the records.

**Cause:** A resumed leader sealed all its segments at once (`RangeLeaderStateMachine.onReplicaLoss`), without the window and the priority for waiting appends that
recoveries have. The commands timed out in the shards' queues and were retried, which saturated the CPUs.

**Fix:** `SealWindow` limits the concurrent seals of quiet ranges. The seal of a range that was just written, or for which a client waits, is sent at once.
The reports of complete replicas, which were the second burst, have a limit of 16 per data loop and shard.

**Failed attempts:** A limit on seals alone passed on real processes, but left a burst of 373 commands in the simulator. A smaller window did not change that
number, because 301 of them were replica reports.

**Cost:** Quiet segments of a leader that lost its followers are sealed later. In the same scenario, the longest append waited 9.9 s after the return (7.3 s with an earlier version; one run each),
which still misses the target of 5 s: the rolls of all segments kept both CPUs busy for the observed minute.

**Test:** `ResumedLeaderSealsTest` shows the burst of seals. It cannot show the stall, because the simulator charges no CPU time.
