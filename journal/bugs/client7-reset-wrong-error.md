# A native reset of an active group fails with the wrong error

**Status:** open.

**Found by:** the model-run clients and connectors check.

**Symptom:** `GroupAdmin.resetOffsets` and `seglog group reset` fail with `TOPIC_SUBSCRIBED` and a message about deleting offsets, instead of
`GROUP_NOT_EMPTY`.

**Cause:** The ticket request of `OffsetReset` has no offsets, so `OffsetCommit.checkTopic` takes it for a deletion of offsets.

**Possible fix:** Refuse a native request without offsets as `GROUP_NOT_EMPTY`.

**Test:** `GroupResetErrorTest` is expected to fail.
