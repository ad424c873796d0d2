# A classic group loses its assignments if its coordinator restarts at once

**Status:** fixed.

**Found by:** the model-run kafka check.

**Symptom:** After a kill and an immediate restart of the coordinator, the members get `onPartitionsLost`, and repeat the records since their last commit. It
happened in 3 of 6 crashes, and in 0 of 3 with a restart after 5 s.

**Cause:** The broker is back before a request has made its successor restore the group's copy. `GroupTable.releaseGroup` looks only at hosted groups, and
`loadGroup` only at local copies, so the successor's copy is never used.

**Fix:** A broker that is asked for a group that it does not hold returns its copy. The coordinator uses that if it finds no holder, and the shards validate it
like a local copy.

**Failed attempts:** None.

**Cost:** `GroupRelease` has one more optional field, which earlier releases neither send nor read.

**Test:** `CoordinatorLossTest.keepsConsumerGenerationIfCoordinatorRestartsAtOnce` failed without the fix.
