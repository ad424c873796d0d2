# The order guard ended while forwarded `acks=0` batches were pending

**Status:** fixed.

**Found by:** the project's tests, after unrelated changes had shifted a simulation's timing. One of 24 seeds failed.

**Symptom:** After a drain on slow disks, a producer's records were stored as 0 to 128, 2001 to 2064, and then 129 and the following ones.

**Cause:** `ForwardOrderGuard` ended a backlog 300 ms, plus its age, after the last commit. The first forwarded batches waited 630 ms for the new leader's segment, so the guard released the producer's direct batches ahead of the remaining backlog.

**Fix:** A backlog counts its forwarded batches without a response, and its idle time starts at the last response.

**Wrong guess:** That this was the [known race](k32-move-reorders-acks0-records.md) with the first forwarded batch. A test that waited for the new leader's first commit passed, and would have hidden the bug. The arrival times showed the cause.

**Cost:** Direct batches also wait while forwarded ones are refused and retried, still for at most 20 s.

**Test:** `KafkaForwardingTest.keepsOrderOfProducerWithoutAcknowledgementsThatFollowsMove` failed without the fix. `ForwardOrderGuardTest.releasesDelayedAppendsInOrder` has a batch that stays pending.
