# A recovery applied a delete that never committed

**Status:** fixed

**Found by:** the model-run operator check.

**Symptom:** A topic that the majority had kept writing was erased, with 200 of 200 records. Trims and shorter retentions behaved alike.

**Cause:** The recovery replayed the survivor's whole log, and the new leader completed the marked deletion.

**Fix:** [Unproven commands](../unproven-commands.md) that remove data are omitted, and the report names their topics.

**Cost:** A restarted survivor cannot prove its last entries. If one was a committed trim, config change or delete of an empty topic, the operator repeats it.

**Test:** `DeposedLeaderRecoveryTest.omitsAndReportsUncommittedDelete`, and the cases for a trim and a config.
