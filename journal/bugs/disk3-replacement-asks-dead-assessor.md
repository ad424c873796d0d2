# During an upgrade, a broker with a new disk asked only dead brokers

**Status:** fixed

**Found by:** the model-run check of the disk fixes.

**Symptom:** While every other upgraded broker was dead, a broker with an empty directory never joined, and logged no reason.

**Cause:** A regression of `operator-mount-point-replaces-last-copy`. `DiskReplacement` drew the assessor from the members with the current protocol, alive or not.

**Fix:** It prefers upgraded brokers that are not dead, and otherwise asks any member. If an upgraded member exists, the answer of release 0.2 counts only if it reports
that other brokers are down. That release then refuses while any shard has no quorum, which is the case that it cannot inspect. The first failed request is logged.

**Failed attempts:** None.

**Cost:** None.

**Test:** `AssessorSelectionTest` covers the selection and the accepted answers. The simulator runs no earlier release, so only the original reproduction shows the whole
bug: it failed before the fix, and passes.
