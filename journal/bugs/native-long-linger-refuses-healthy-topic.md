# With a linger above 5 s, a native producer refused records of a healthy topic

**Status:** fixed.

**Found by:** the model-run native client check.

**Symptom:** With a linger of 8 s, a small buffer and a second topic, `send` failed with `OVERLOADED` instead of blocking.

**Cause:** `ExpiryMonitor` counted the linger toward the 5 s without an acknowledgement after which a topic is unavailable.

**Fix:** It skips the checks at which a range waits only for the next send round.

**Failed attempts:** None.

**Cost:** A topic that is really unavailable is detected 5 s after the linger ends.

**Test:** `LongLingerTest` fails without the fix.
