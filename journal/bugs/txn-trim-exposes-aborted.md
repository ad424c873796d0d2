# `read_committed` returned aborted records during a trim

**Status:** fixed.

**Found by:** the model-run check of transactions, on real brokers without a fault.

**Symptom:** While `deleteRecords` advanced through sealed segments, Java consumers got 81 and 100 of 420 aborted records.

**Cause:** A trim drops the aborts below the start offset, although their segment stays. A reader above that offset cached the segment without them. A reader below it, whose leader
did not know the trim yet, then used that entry, which skipped the check of the start offset.

**Fix:** A listing [covers every aborted batch of its segment](review-trim-and-compaction-commit-aborted.md), so no user of it can get this wrong. The cache also keeps the listing's start offset,
and serves nothing below it, which spares such a reader a scan.

**Test:** `SegmentLocatorTest.cachedSegmentServesNoOffsetBelowStartOffsetOfItsListing` and `SealedAbortsTest.listsTrimmedPrefixOfSegmentForScan` failed without the fix.
