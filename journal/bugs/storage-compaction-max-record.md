# Compaction made a record of the maximum length unreadable

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** After a pass, native consumers stopped for good before a compressed record of 8 MiB, and a search by time ended the brokers that parsed it.

**Cause:** The record got a greater offset delta, whose varint is up to 3 bytes longer, and so exceeded the limit of `RecordCursor`. `OffsetFinder` had no
handler for a malformed batch.

**Fix:** A record near the limit starts its own batch at its own offset, where both deltas are 0, so neither it nor an uncompressed batch grows. Readers accept
the 3 excess bytes that release 0.2 may have stored, and appends do not. A search by time answers a malformed batch with `DATA_DAMAGED`.

**Failed attempts:** None.

**Cost:** One empty batch before such a record. Native consumers of 0.2 read a record that was already lengthened only after the next pass.

**Test:** `CompactedRecordLimitsTest` failed without the fix and passes with it. The original reproduction passes.
