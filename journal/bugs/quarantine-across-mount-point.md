# A quarantine could not cross a mount point

**Status:** fixed

**Found by:** a model-run reading of the code.

**Symptom:** With a mount point inside the data directory, the move to `damaged-ID` failed at every start, so the broker never repaired itself.

**Cause:** The move renames each file, which fails between file systems.

**Fix:** A broker's directory that cannot be moved gets a `damaged-ID` inside it. An entry of the operator stays. The formatting accepts both, and the deletion covers the
former.

**Failed attempts:** None. A copy was rejected, because the store need not fit on the outer file system.

**Cost:** None.

**Test:** `QuarantineAcrossMountTest` fails without the fix. There was no earlier reproduction.
