# The output of a failed pass kept the disks full

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** A pass filled the disks and failed. Its output stayed, also after a restart, and every other topic got `DISK_FULL`.

**Cause:** An output is deletable only after its pass has ended, and only the start of the next pass ended one. That needs three brokers that accept segments.
Nothing kept an output from taking the last space.

**Fix:** While an output is pending, the shard orders any live broker, and one that cannot start a pass ends the earlier one. A replica also refuses an output
half a reserve before it would stop accepting segments, so the repeated attempts leave other topics alone. Outputs below a sixteenth of the reserve are exempt,
because they may free much more than they take.

**Failed attempts:** None.

**Cost:** A range whose output does not fit is attempted again about every 30 s.

**Test:** `CompactionProgressTest.deletesOutputOfFailedPassAlthoughNoBrokerAcceptsSegments` and `stopsOutputBeforeItFillsTheDisks` failed without the fix and
pass with it. The original reproduction passes.
