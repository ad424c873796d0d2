# The broker stored compressed batches that some consumers could not read

**Status:** fixed.

**Found by:** the model-run check against specifications and client sources.

**Symptom:** With two gzip members, librdkafka skipped records without an error. It stopped for good at two snappy streams or at bytes after an LZ4 frame, and
so did the Java consumer at a skippable LZ4 frame.

**Cause:** A batch was valid if the broker's own decoders read it, and they are more tolerant than those of the clients.

**Fix:** `PortablePayloads` admits exactly one gzip member, snappy stream or block, LZ4 frame or zstd frame, without reserved gzip flags, another snappy version
or an empty LZ4 block. A Kafka fetch compresses a stored payload of several frames again as one (`PortableBatchEncoder`).

**Failed attempts:** Re-encoding at the append was not built: no common client writes such payloads. A snappy block above 8 MiB, which librdkafka writes for a batch of that
size, stays refused, because released native consumers and brokers cannot read it. The limits page now names it.

**Cost:** Concatenated snappy streams, which 0.2 accepted, get `INVALID_BATCH`. Each fetch checks the framing of its compressed batches. For gzip that is a
search for a second header, and a decompression if three bytes match one.

**Test:** `PortablePayloadsTest` failed without the fix and passes with it. The original reproduction passes.
`StoredCompressedFramesTest` failed without the re-encoding. kcat read 2 of 4 records of a batch on release 0.2, and all 4 after an upgrade.
`BatchValidatorTest.acceptsConcatenatedSnappyStreams` asserted the bug, and now asserts the refusal.
