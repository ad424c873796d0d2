# A broker without its segment volume denied its replicas

**Status:** fixed

**Found by:** the model-run operator check of the recovery fixes.

**Symptom:** With `segments-0` absent, or a mount point with a stray file, the brokers sealed the active segment as empty. When the volumes returned, 100 of 100 records were deleted, and their offsets reused.

**Cause:** The start refused only an existing, empty directory, and otherwise created a new store under the old storage id. `--restored` wrote its marker before that check.

**Fix:** `VolumeGuard` requires a catalog or a data file in each store of a broker that has met a cluster, also before `--restored` writes anything.

**Test:** `WrongVolumeTest.refusesAbsentStore`.
