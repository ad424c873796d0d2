# A rewrite of the Raft journal exhausted a small heap

**Status:** fixed.

**Found by:** the model-run check of the storage fixes.

**Symptom:** A broker with 96 MiB (48 MiB of heap) exited with `OutOfMemoryError` while the 20,736 long-named topics of a full shard were deleted and recreated.

**Cause:** In all four heap dumps, the error came from `RaftFiles.replaceJournal`. In one, the shard took 13.5 MB and its log 6.4 MB. The rewrite copied
the log three times: as an encoded block, as whole sectors, and in `RewritingFile` (3.7 MB so far, of at most 8 MiB). A snapshot can run at the same time:
its growing buffer reached 8 MB for at most 6 MB of data, beside 3.6 MB of captured state. The Kafka topic cache stayed at 3 MB.

**Fix:** Blocks are streamed through a buffer of 256 KiB. `RewritingFile` syncs at 1/64 of the heap, from 1 to 8 MiB. A snapshot uses buffers of one
size and releases each encoded record. A follower releases its state before it decodes a snapshot. No format changes.

A model-run review of partial writes, checksums, buffer reuse and repeated calls of the snapshot encoder found no error in this change.

**Failed attempts:** None.

**Cost:** A block is serialized twice, first for its checksum. Below 512 MiB of heap, large files take more fsyncs.

**Test:** `RaftFilesTest.replacesJournalWithoutBufferingTheLog` fails without the fix. Without the fix, a broker exited in 2 of 8 runs on real processes, and in 2 of 2 with a paused broker.
