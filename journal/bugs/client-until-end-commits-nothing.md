# `consume --group --until-end` could exit without storing its start

**Status:** fixed.

**Found by:** the second model-run client check.

**Symptom:** On a topic without records the command exited with 0 and no commit. Its next run started at the end again, and skipped what had been
appended in between.

**Cause:** Only ranges with records were awaited, so the first empty poll ended the command, even before the member had an assignment.

**Fix:** If the start depends on the time, the command also waits until the group has a committed offset in the topic.

**Failed attempts:** None.

**Cost:** The command waits for its assignment, and exits with 75 if no offset is committed within `--timeout`.

**Test:** `GroupClientsTest.commitsInitialPositionInTopicWithoutRecords` failed without the fix and passes with it. The original reproduction passes.
