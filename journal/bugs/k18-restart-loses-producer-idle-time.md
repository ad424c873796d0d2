# K18: a restart of all replicas loses the producers' idle time

**Status:** open.

**Found by:** the project's own journal and test runs.

**Symptom:** After three power losses in 8 minutes, a range with 200 new producers per second reached its limit of 150,000, and refused new ones for about a
minute.

**Cause:** A snapshot stores idle times relative to its creation. A recovery restores them as if no time had passed since, and treats scanned producers as new.
A fix needs a lower bound on that time which one wrong clock cannot raise. See [endurance.md](../endurance.md).

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ProducerIdleTimeTest.admitsProducerAfterIdleTimeThatSpansPowerLoss` is marked as expected to fail. It uses a limit of 8 producers. Its control,
without the power loss, passes.
