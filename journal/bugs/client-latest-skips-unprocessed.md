# A group with `LATEST` skipped its first uncommitted records

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** After a close or a lost membership, reading resumed at the new end instead of at the unprocessed poll.

**Cause:** The resolved start offset lived only in the member, until an automatic commit that might never happen.

**Fix:** A start that was found from `LATEST` or a time is committed before the range is read, so it also survives a crash of the member.

**Failed attempts:** Remembering the offset in the member was considered and not built: it does not help the next owner of the range.

**Cost:** One commit per topic before the first record. A group without `autoCommit` now has committed offsets too, so a later run resumes at its
first start instead of at the end.

**Test:** `GroupStartOffsetTest.storesLatestStartBeforeDeliveringRecords` failed without the fix and passes with it. The original reproduction passes.
