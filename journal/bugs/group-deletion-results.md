# Two wrong results of deletions in a group

**Status:** fixed

**Found by:** the project's own code review and test runs.

**Symptom:** `deleteGroup` reported `UNKNOWN_GROUP` after a lost response, although it had deleted the group. OffsetDelete succeeded for an absent
group.

**Cause:** The client took the refusal of a retry as the result of the call. OffsetDelete was a commit, which creates its group.

**Fix:** After an attempt with an unknown outcome, `UNKNOWN_GROUP` becomes `TIMEOUT`. OffsetDelete fails with `GROUP_ID_NOT_FOUND` if every shard says
that the group has no offsets.

**Failed attempts:** None.

**Cost:** One listing per OffsetDelete of a group without members.

**Test:** `DelayedNativeDeletionTest.reportsUnknownOutcomeAfterLostResponse` and `DelayedGroupRequestTest.refusesOffsetDeletionOfAbsentGroup` failed
without the fix. There was no script.
