# `transaction abort --producer-id` succeeded and ended nothing

**Status:** fixed

**Found by:** the model-run check of client histories, once in nine commands after shard recoveries. The run has no trace, so the cause is from reading.

**Symptom:** The command exited with 0, and two ranges still held their readers.

**Cause:** The abort was only a notice to the listed leaders, which acknowledge it without writing. A range that was not loaded, or that changed its leader before the marker had committed, lost it. Pending offsets never got it.

**Fix:** The command first stores the abort in a register. Whoever finds an outcome unknown reads that too, so every range and shard follows it.

**Cost:** A second read per poll of an unknown outcome. The command needs room for one register.

**Test:** `OpenTransactionTest.operatorAbortEndsUnknownOutcomeInRangeThatGetsNoNotice`.
