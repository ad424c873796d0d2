# A broker with a mount point in its data directory could not join as a new disk

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** If `raft` or `segments-N` was a volume of its own, the emptied data directory was refused as "not empty".

**Cause:** An empty subdirectory was accepted only beside a `damaged-ID` directory. The check for an unmounted volume, in turn, took `lost+found` for state.

**Fix:** Both checks use `Quarantine.isEmptyBrokerDirectory`.

**Failed attempts:** None.

**Cost:** None.

**Test:** `UnmountedSubdirectoryTest` fails without the fix.
