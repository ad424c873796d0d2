# An exception in one request's listener stopped a commit that others shared

**Status:** fixed. No input that throws is known.

**Found by:** a model-run review of the design, by reading.

**Symptom:** With an injected exception, the leader's process ended. By reading, within a follower's acknowledgement it would have closed that link, and left a draining range unsealed.

**Cause:** Commits, seals and rolls called the listeners of appends, loads and readers in the middle of their own changes.

**Fix:** These calls follow the rule of `SharedCallbacks`: the exception is logged, and fails only its own request. A listener that is called within its own append still throws to its caller, and an `AssertionError` still ends the process.

**Cost:** None on the path of a commit. An append that waits for a segment has one more object.

**Test:** The three cases of `ThrowingListenerTest` failed without the fix.
