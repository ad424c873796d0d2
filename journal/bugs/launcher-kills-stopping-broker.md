# The launcher kills a broker that still waits for an `acks=0` backlog

**Status:** fixed.

**Found by:** A model-run reading of the launcher.

**Symptom:** `cluster restart` and `cluster stop` sent SIGKILL after 15 s, while the broker was still reading from producers with `acks=0`.

**Cause:** The launcher's grace period was shorter than the broker's wait of 40 s.

**Fix:** The launcher waits for `--timeout`, by default 2 minutes. A broker ends its own stop after 60 s.

**Failed attempts:** None.

**Cost:** With a producer that ignores the end of the stream, a restart took 47 s instead of 19 s.

**Test:** `LauncherTest.awaitsBrokerThatExitsSlowlyAtStopCommand` failed without the fix.
