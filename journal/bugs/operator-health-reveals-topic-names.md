# Health reports named topics that the principal may not describe

**Status:** fixed.

**Found by:** the second model-run operator check.

**Symptom:** `/api/health` named a stalled topic to a principal with only `describe` on the cluster.

**Cause:** The name was part of a problem's text, which no filter read. `cluster status`, `broker status` and the problems of a group description had
the same leak.

**Fix:** A problem carries its topic's name in a field, and the console and the native listener replace the texts for a principal that may not
describe it. `broker status` omits such ranges, and a group's problem names no topic.

**Failed attempts:** None.

**Cost:** A group description no longer says which topic's offsets are unavailable.

**Test:** `HealthAccessTest` failed without the fix and passes with it; it does not cover `broker status` or groups. The original reproduction passes.
