# Listings omitted a transaction's first commit

**Status:** fixed in 0.5.

**Found by:** the model-run check of transactions.

**Symptom:** For up to 9 s after a commit, a fetch of all topics had no offset, the group was not listed, and its deletion got `GROUP_ID_NOT_FOUND`.

**Cause:** All of them select entries by `offset_count`, which excluded pending offsets. Only a fetch of a named topic resolves those.

**Fix:** The count includes the ranges with a pending offset, so the fetch that follows resolves them.

**Failed attempts:** Resolving in the listing was rejected on paper: a listing of all groups would depend on the registers of all open transactions.

**Cost:** As on Kafka, a group with only pending offsets is listed, also until their abort is resolved.

**Test:** `PendingOffsetsTest.fetchOfAllTopicsHasFirstCommit` and `listsAndDeletesGroupAfterFirstCommit` failed without the fix.
