# A scrub verified the tail cache

**Status:** fixed

**Found by:** the model-run storage check.

**Symptom:** Ten scrubs missed an inverted byte on each of three disks, and a restart then lost the record.

**Cause:** The scrub used the ordinary read, which prefers the tail cache and can use the page cache.

**Fix:** `StoredSegment.scrubBatches` waits for durability and then reads the device directly.

**Failed attempts:** None.

**Cost:** A scrub reads the cached segments from the disk too.

**Test:** `ScatteredDamageTest.scrubsSegmentThatIsStillCached` fails without the fix. The original reproduction passes.
