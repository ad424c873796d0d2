# The loss of a data center exhausted the heap of the survivors

**Status:** fixed

**Found by:** the model-run scale check.

**Symptom:** Six brokers of 256 MiB held 84,500 quiet ranges, at 93% of `state.bytes`. After two were killed, each survivor's estimate rose from 76 to
over 120 MiB, and they exited.

**Cause:** Limits applied only to clients' requests. Every recovery and every roll after the failure opened a successor, even for a quiet range. That
kept the range loaded and added three replicas.

**Fix:** Without spare memory, a seal opens a successor only if an append waits or the range was written in the last 5 s. At the limit, an unused idle
range is unloaded after a second instead of 30. A recovery thus frees more than it takes, and a later append passes the ordinary admission.

**Failed attempts:** Rejected on paper: refusing recoveries at the limit would leave segments with two copies and no end.

**Cost:** On a leader above a quarter of its range limit, the first append to a quiet range after a roll waits for the shard. Ranges that are being
written still get a successor, which adds 512 bytes per replica.

**Test:** `LeaderMemoryTest.recoversDatacenterWithinTheMemoryInUseBeforeItsLoss` fails without the fix. The original reproduction passes, and the
estimate ends at 44 MiB.
