# A tombstone that was the last record at its pass was never removed

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** After one more record, which did not reach the dirty ratio, the tombstone outlived its retention until other appends caused a pass.

**Cause:** A pass kept the last record without reporting that it was a tombstone, so the shard recorded no expiry.

**Fix:** The last commit reports it. From command version 4 the shard records the expiry, and acts on it once a later record is sealed.

**Failed attempts:** Reporting it as an ordinary tombstone needs no new field, but would rewrite an idle range once per retention for ever.

**Cost:** One field in `CommitCompaction` and one in `CompactionState`. A tombstone of a pass before the upgrade still waits for the next pass.

**Test:** `CompactionProgressTest.removesTombstoneOnceItIsNoLongerTheLastRecord` failed without the fix and passes with it. The original reproduction passes.
