# K18: a restart of all replicas loses the producers' idle time

**Status:** fixed, except for the duration of the outage itself.

**Found by:** the project's own journal and test runs.

**Symptom:** After three power losses in 8 minutes, a range with 200 new producers per second reached its limit of 150,000, and refused new ones for about a
minute.

**Cause:** A snapshot stores idle times relative to its creation. A recovery restores them as if no time had passed since, and treats scanned producers as new.
A fix needs a lower bound on that time which one wrong clock cannot raise. See [endurance.md](../endurance.md).

**Fix:** Near a limit on producers, leaders and followers save a checkpoint every 10 s. A checkpoint has idle times from the monotonic clock, so no wall clock is involved.
The outage does not count as idle time. A follower judges the limit by the producers that it follows, so it misses a leader whose many producers are spread thinly over its followers. The endurance run was not repeated.

**Failed attempts:** None was built. The shard's clock bounds only the time since a seal, not since the append of a scanned producer. Frequent rolls would replicate the idle
times, but at the limit of a broker they would roll all its ranges.

**Cost:** Up to 512 KiB/s of checkpoints per data loop, from 16,384 producers in one range or half of `producer.state.bytes`.

**Test:** `ProducerIdleTimeTest.admitsProducerAfterIdleTimeThatSpansPowerLoss` fails without the checkpoints. `admitsProducerAfterIdleTimeThatSpansLossOfLeaderDisk`
fails without those of the followers. Both use a limit of 8 producers.
