# A search by time skipped a damaged record

**Status:** fixed

**Found by:** the model-run storage check.

**Symptom:** `findOffset(7000)` gave offset 8 instead of 7, without an error.

**Cause:** The replay does not know a damaged chunk's timestamps, and the search trusted the maximum of its span.

**Fix:** A search scans a damaged replica from its start, so it meets the damage and moves to another replica.

**Failed attempts:** None.

**Cost:** Such a search is slower until the repair ends.

**Test:** `PartialDamageTest.scansDamagedBatchWhoseTimestampIsUnknown` fails without the fix. The original reproduction passes.
