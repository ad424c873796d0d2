# A delete freed nothing in the log files after the last checkpoint

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** After a topic of 210 MiB was deleted, its 630 MiB stayed in use, and appends got `DISK_FULL` until a restart.

**Cause:** Only checkpointed files are counted and reclaimed, and only the completion of a log file started a checkpoint. A full store gets no
appends, so none completed.

**Fix:** While space is low, the store checks every 2 s whether the files after the checkpoint hold deleted batches of at least 1/64 of a file. If so,
an empty frame ends the current file and forces a checkpoint.

**Failed attempts:** None.

**Cost:** While space is low, up to one short log file and one checkpoint every 2 s per data loop. The format is unchanged: a restart already left
short files.

**Test:** `FullDiskTest.freesLogFilesAfterTheLastCheckpoint` failed without the fix and passes with it. The original reproduction passes.
