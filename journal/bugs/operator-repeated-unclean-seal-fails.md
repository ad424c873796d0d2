# The retry of an applied unclean seal failed

**Status:** fixed.

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** A repetition of `seal-unclean`, as after a lost reply, got `INVALID_REQUEST` once the next segment had opened.

**Cause:** The retry names only the range, and finds a segment that needs no recovery.

**Fix:** The request succeeds if the range has the gap of an unclean seal. A request that meets a proposed seal waits for its result.

**Failed attempts:** None.

**Cost:** The command also succeeds, without an effect, for a healthy range that retains an older gap.

**Test:** `UncleanSealTest.repeatsSuccessOfAppliedSealAfterSuccessorHasOpened` failed without the fix.
