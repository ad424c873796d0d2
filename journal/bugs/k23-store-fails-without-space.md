# K23: a store stays failed after another program took its space

**Status:** open.

**Found by:** the project's own documents, by reading; the simulator confirms it.

**Symptom:** Appends fail until the brokers restart, although the space is free again.

**Cause:** A log write that fails with `ENOSPC` stops the log like any other I/O error.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `ForeignDiskUseTest` shows it, and is marked as expected to fail.
