# `consume --group --max-records` undid an acknowledged `group delete`

**Status:** fixed.

**Found by:** the model-run native client check.

**Symptom:** The command was paused past its session timeout, and the empty group was deleted. The command resumed and committed offset 200, so
the next `--from-beginning` started there.

**Cause:** [The second join](cli-consume-fails-after-lost-membership.md) detected a reset by a lower offset, but accepted an absent one.

**Fix:** `GroupReader` records which ranges have offsets at its start and before it prints the last poll. If one of them is absent after the second
join, it commits nothing and fails. That join uses `EARLIEST`, because a start at `LATEST` or a time would itself be committed.

**Failed attempts:** None.

**Cost:** Two more offset fetches with `--max-records`. A deletion is not detected if the command never saw an offset of the group.

**Test:** Both cases of `GroupClientsTest.commitsNothingAfterGroupWasDeleted` fail without the fix.
