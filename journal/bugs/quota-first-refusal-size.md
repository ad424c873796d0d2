# The first refusals at a new quota gave a fraction of the stored size

**Status:** fixed.

**Symptom:** Just after `quota set`, an error gave 1.3 MB as the stored size of topics with 158 MB. It was seen once.

**Cause:** The measuring broker measures twice as soon as it has a first quota. Each other broker measured only the quotas that it knew, so one that had not learned of it answered with 0 bytes,
and the measurement counted as complete. A quota above the partial sum went unenforced for two more measurements.

**Fix:** A check names the prefixes to measure.

**Test:** `StorageQuotaTest.reportsAllStoredBytesInFirstRefusal` fails without the fix. That the one sighting had this cause is inferred.
