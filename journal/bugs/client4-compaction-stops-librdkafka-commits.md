# Compaction stopped the commits of librdkafka consumers

**Status:** fixed. Segments that release 0.2 has compacted keep their lowered epochs.

**Found by:** the model-run client check.

**Symptom:** A librdkafka 2.14 consumer that read on across a compaction got `_NO_OFFSET` for each commit, until it reached an uncompacted record.

**Cause:** All batches of an output had the leader epoch of its first input. librdkafka orders positions by epoch before offset, and commits only a position above
its last commit.

**Fix:** `SparseBatchWriter` keeps each record's leader epoch, as Kafka does, and begins a new batch where that changes.

**Failed attempts:** None was built. The last input's epoch would not do: a reader can go from an output back to an input that another broker still serves.

**Cost:** Records of different segments no longer share a batch, which takes 61 bytes per input with survivors, and compresses small inputs less.

**Test:** `CompactedEpochTest` failed without the fix. With librdkafka 2.14.1, all three commits after a compaction failed before, and none fails now.
