# Small compacted batches lost their codec

**Status:** fixed.

**Found by:** the model-run storage check, as a lead.

**Symptom:** A survivor that its codec did not shrink was stored uncompressed, although records are promised to keep their codec. Its codec was then lost for
all later passes.

**Cause:** Compaction shared the producer's rule, which compresses only if that saves bytes.

**Fix:** Compaction always applies the source's codec, unless that alone would take the batch above 8 MiB.

**Failed attempts:** None.

**Cost:** Up to about 30 bytes for each small batch.

**Test:** `CompactedRecordLimitsTest.keepsCodecOfRecordThatDoesNotShrink` failed without the fix and passes with it. The lead had no script.
