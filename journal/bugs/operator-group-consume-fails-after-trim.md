# `consume --group` fails on every run after a trim

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** Once retention or a trim had passed the group's committed offset, each run exited with 1 and `OFFSET_OUT_OF_RANGE`, also with `--from-beginning`.

**Cause:** A group consumer throws once and then continues at the earliest record. `GroupReader` exited at that exception, before any new commit.

**Fix:** It prints a warning and polls again. An invalid `--from-offset` is still an error. While the range has no record to commit, later runs can repeat the warning.

**Test:** `GroupClientsTest.warnsOnceAndContinuesAtEarliestRecordAfterTrimPassesCommit` and `rejectsInitialOffsetBelowStartOffset`.
