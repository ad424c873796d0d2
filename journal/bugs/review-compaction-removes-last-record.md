# Compaction removed the last record of a range that ends in a gap

**Status:** fixed.

**Found by:** the model-run code review.

**Symptom:** After an unclean seal, the final tombstone was removed, and `consume --until-end` waited for it until its timeout.

**Cause:** A pass protected the offset before the sealed end, which lies in the gap.

**Fix:** It protects the last offset of the last segment that is not empty, which is also where the CLI expects the last record. The offset is only in the
shard's reply, so no command version is involved.

**Failed attempts:** None.

**Cost:** None.

**Test:** `LastRecordBeforeGapTest` failed without the fix and passes with it. The original reproduction passes.
