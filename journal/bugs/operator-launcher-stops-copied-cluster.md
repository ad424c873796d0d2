# `cluster stop --dir COPY` stopped the original cluster

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** The brokers of the original directory were signaled. By the code, `cluster start` in a copy would also have used the original data
directories.

**Cause:** `cluster.json` holds absolute paths, which the launcher trusted.

**Fix:** The paths are resolved in the directory from which the file was read. Only a running broker whose former config file is gone, as after a
move, keeps its stored paths so that it can be stopped.

**Failed attempts:** None.

**Cost:** None.

**Test:** `ClusterCommandsTest.usesOnlyTheFilesAndProcessesOfACopiedDirectory` failed without the fix and passes with it. The original reproduction
passes.
