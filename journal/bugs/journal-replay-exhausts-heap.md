# The replay of the Raft journal exhausted a small heap at every start

**Status:** fixed.

**Found by:** the model-run check of the core.

**Symptom:** One shard held 20,519 long-named topics and 600 offsets with 4,000 characters of metadata. After a graceful stop, a broker with 96 MiB (48 MiB of heap)
and a journal of 21 MiB exited with `OutOfMemoryError` at every start, until its heap was raised.

**Cause:** The replay held the whole file and a copy of every entry, also of those that the snapshot covers. The journal is rewritten only after the replay, so each start failed alike.

**Fix:** The journal is parsed through a window of 256 KiB, and each block is replayed and released before the next. The snapshots are read and verified first, and `RecordReplay` keeps
only the terms of the commands that they cover. A damaged snapshot covers nothing. The peak is the snapshots, the logs after them, and two copies of one block. The format and the rules for damage are unchanged.

Entries after a damaged block are still kept in full, as fragments.

**Failed attempts:** None.

**Cost:** None measured.

**Test:** `RaftFilesTest.replaysJournalLargerThanHeap` replays 40 MB in a heap of 24 MiB, and fails without the fix. Three more tests there pin the results with an intact snapshot, a damaged snapshot
and a damaged block across two windows; they pass with and without the fix. On real processes, a directory that had failed three starts of three started with the fix.
