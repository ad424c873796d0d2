# A file that was recycled during a backup has frames of a future log file

**Status:** fixed.

**Found by:** a model's review of the counters that a restore resets. Shown on the simulated disk only.

**Symptom:** A restored store appended 3 records and lost power. It then had 15 or 16, the rest from the original store's writes during the backup.

**Cause:** The tag of a frame is the salt plus the file number, and a restored store uses file numbers again. If it recycles the copied file under the same number
as the original store did, the stale frames are valid.

**Fix:** The spare files that a start finds are deleted in the background. The first log files after a start therefore allocate new blocks.

The log files of a [detected copy](backup-copy-is-trusted.md), and those from before the upgrade, are deleted instead of recycled. The marker file's name keeps the limit across restarts.

**Failed attempt:** Recycling no recovered log file made `TornCopyTest` hang, whose setup waits for that. It would also cost block allocations after every restart.

**Test:** The two `replaysNoFrame` tests of `CatalogCopyTest`.
