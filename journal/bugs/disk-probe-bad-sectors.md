# Two bad sectors counted as a failed disk

**Status:** fixed

**Found by:** the project's simulator, seed 311.

**Symptom:** With bad sectors in `identity` and `identity-copy`, a running broker's replicas counted as no copies until its restart.

**Cause:** `DiskProbe` read only those two files, which only a start rewrites.

**Fix:** If both fail, it also tries `membership.hints` and `producers-0`. It reads nothing in a subdirectory, because another volume there would hide the failure of this one.

**Failed attempts:** None.

**Cost:** None on a healthy disk. A disk on which all four files are unreadable or absent still counts as failed.

**Test:** `IdleDiskFailureTest.countsDiskWithBadSectorsInBothIdentityFiles` fails without the fix.
