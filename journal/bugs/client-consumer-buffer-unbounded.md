# `bufferBytes` did not bound a consumer

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** A consumer of zstd batches held 353 MiB with `bufferBytes` at 16 MiB. After the `OutOfMemoryError` on its event loop, `poll` returned
nothing and reported nothing.

**Cause:** Flow control counted encoded bytes, but every batch was decoded on arrival. Tiny uncompressed records expanded in the same way. `Consumer`
ignored errors of the event loop.

**Fix:** `PollBuffer` keeps verified batches encoded, and a poll decodes at most `bufferBytes` of records. An error of the event loop ends each
assignment with an `AssignmentException`.

**Failed attempts:** Dropping data that does not fit and reading it again was rejected on paper: it multiplies reads by the compression ratio.

**Cost:** One more copy of each batch. Decoding moves from the event loop to the polling thread. Handlers are unchanged.

**Test:** `ConsumerMemoryTest` failed without the fix and passes with it. The original reproduction passes. Its live heap is 17 MiB.
