# `consume --group` exited with `UNKNOWN_MEMBER` after its coordinator was killed

**Status:** fixed.

**Found by:** the model-run checks of 0.3.

**Symptom:** With `--max-records`, the command printed its records, exited with 1 and committed none, so the next run printed them again. `--until-end` failed in the same way.

**Cause:** `GroupReader` treated a failed commit as final, although a member that its coordinator has lost can join again.

**Fix:** `--until-end` keeps polling, and prints the uncommitted records again. `--max-records` joins again without printing, and commits the printed offsets once it owns their
ranges. It still fails if another member keeps such a range uncommitted for `--timeout`, if the topic was recreated, or if the group was reset to before its first record.

**Failed attempts:** None.

**Cost:** None.

**Test:** Both cases of `GroupClientsTest.commitsPrintedRecordsAfterLosingMembership` fail without the fix. They remove the member with a leave request, not with a kill.
