# A producer's last batch was compacted after half of the producer delay

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** With `compaction.producer.delay=200s`, the batch was compacted after 115 s.

**Cause:** The compactor added the idle times of the stored producer table to the age of the last segment. The seal of an empty successor stores a newer table
but no segment, so its lifetime counted twice.

**Fix:** An order names the epoch of the last segment. If a later seal is possible, the compactor reduces the age by the idle time of the most recent producer,
which bounds the time between the two seals.

**Failed attempts:** The time of the last seal would be exact, but adds 8 bytes to every range, compacted or not. It was not built.

**Cost:** After an empty seal or a leader move, a pass may start later, by the time for which the range was idle before its last segment was sealed, and at most
by the delay.

**Test:** `CompactionProgressTest.sparesRecentProducerForWholeDelayAfterEmptySeal` failed without the fix and passes with it. The original reproduction passes.
