# One wrong clock and one restart stopped a range's retention

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** With one clock a year ahead and another voter down, seals got that time. The range then deleted nothing, also after the clock was
corrected.

**Cause:** Two readings of three give no better upper bound, and a seal time was never revised.

**Fix:** While a seal time lies in the future, the leader samples the voters each second. Once their upper bound is below it, the command
`limit_seal_times` lowers it to that bound. That includes times that earlier releases stored.

**Failed attempts:** Lowering without a floor was rejected: setting all clocks back and forward again would delete every record. The shard stores the
greatest lower bound that it has seen, and lowers nothing below it.

**Cost:** A new command in version 4, and a field in the snapshot. A new leader reads all seal times once. The retention of a corrected segment counts
from the correction.

**Test:** `RetentionClockTest.expiresSegmentsThatWereSealedByWrongClockOnceAllVotersAnswer` failed without the fix. The original reproduction passes.
