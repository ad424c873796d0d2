# The error for a wrong cluster id advised an empty directory

**Status:** fixed

**Found by:** the model-run operator check of the recovery fixes.

**Symptom:** An operator who followed it on every host lost all records.

**Cause:** The mismatch shared its advice with an unreadable identity.

**Fix:** It advises correcting the settings, and names where they come from.

**Test:** `UnmountedSubdirectoryTest.advisesCorrectionOfWrongClusterId`.
