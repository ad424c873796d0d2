# A backup of a running broker counted absent data as complete

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** After three restores, one at a time and with a healthy status in between, 133,000 of 200,000 records were gone.

**Cause:** The catalog was newer than the data files. Recovery took an absent file without an index for a reclaimed one, and compared no file with the catalog.

**Fix:** `SpanVerifier` follows each span that overlaps an absent, short, uncataloged or unindexed file through the indexes, and marks the replica as damaged at a gap. A
store that opens with damage is scrubbed at once. That finds a file whose index was copied before its contents were deleted; without other damage, the regular scrub does.
That was too late: see [operator-torn-backup-loses-records](operator-torn-backup-loses-records.md).

**Failed attempts:** Suspecting every pack file without an index read all of them at a start (`CatalogScaleTest`). Now only one that ends in zeros is suspect.

**Cost:** A start opens each data file for its size, and reads the indexes of the spans that reach the newest checkpoint.

**Test:** `IncompleteCopyTest` fails without the fix. The original reproduction passes.
