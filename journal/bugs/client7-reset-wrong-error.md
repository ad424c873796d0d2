# A native reset of an active group fails with the wrong error

**Status:** fixed.

**Found by:** the model-run clients and connectors check.

**Symptom:** `GroupAdmin.resetOffsets` and `seglog group reset` fail with `TOPIC_SUBSCRIBED` and a message about deleting offsets, instead of
`GROUP_NOT_EMPTY`.

**Cause:** The ticket request of `OffsetReset` has no offsets, so `OffsetCommit.checkTopic` takes it for a deletion of offsets.

**Fix:** The coordinator treats a native request without offsets as a reset. Only a Kafka deletion sets `skips_absent_ranges` and can be empty too.

**Failed attempts:** None.

**Cost:** None.

**Test:** `GroupResetErrorTest` failed without the fix.
