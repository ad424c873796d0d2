# The replay of a damaged Raft journal kept the entries that a snapshot covers

**Status:** fixed.

**Found by:** the project's own journal, by reading.

**Cause:** The replay drops covered commands from the log, but kept every entry after a damaged block in a fragment, and so most of a journal in the heap.

**Fix:** A fragment starts at the snapshot, before which the log cannot attach to it.

**Rejected:** Clearing the commands, as the log does. Fragments are stored again, and after later damage to the snapshot they could attach as entries without commands.

**Test:** `RaftFilesTest.keepsNoEntryAfterDamageThatSnapshotCovers` failed without the fix.
