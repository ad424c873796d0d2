# A native `LATEST` member without `autoCommit` skipped the records of a range added while it was stopped

**Status:** fixed.

**Found by:** a model-run reading of the group consumer.

**Symptom:** The restarted member began at the end of the added range and committed that offset.

**Cause:** `InitialPositions` took a group's offsets as proof that a range without one is newer only with `autoCommit`. That condition predates
[the commit of every start offset](client-latest-skips-unprocessed.md).

**Fix:** The condition is removed: once the group has an offset in the topic, other ranges start at `EARLIEST`.

**Failed attempts:** None.

**Cost:** A group that has committed only some ranges, as one of release 0.2 without `autoCommit` can have, reads the others from their start.

**Test:** `GroupStartOffsetTest.readsRangeAddedWhileLatestMemberWasStopped` fails without the fix.
