# A backup whose catalog page is newer than its root counts absent data as complete

**Status:** fixed.

**Found by:** the model-run operator check.

**Promises:** G1 and G6. The operations guide allows a restore from a copy of the running broker.

**Symptom:** `tar` copied the catalog root and the current log file of a running broker. The broker then created 1,000 replicas, and moved their entries to a catalog page
before `tar` reached that page. With default settings, a page is written after about 2,700 replicas have changed.

- After the restore, the 1,000 replicas counted as complete without their batches. Three brokers were restored in turn, each while the cluster was healthy and the broker safe to stop.
  All 20,000 acknowledged records of those segments were lost, in 4 of 4 runs.
- After a single restore that also needed repairs, 118 to 2,941 segments stayed under-replicated, in 3 of 3 runs. In the run that was inspected, the broker repeated reads and copied nothing.

Neither happened when `tar` finished before the appends. No record was lost when it copied the page before the root.

**Cause:** Recovery assumes that a page holds only entries of the root that it has read.

- `StoreRecovery.verifySpans` treats no log file number from `replayFileNumber` on as suspect, so it never verifies the spans of the newer entries.
- `Inventory` takes `nextSegmentNumber` from the root. A creation then gets the number of a newer entry, and `applyEvent` returns that other segment's replica.
  Publishing it deletes it. `SegmentCopier` reads indefinitely if no batch starts at its end offset.

**Rejected fix:** Extend the last suspect interval to `Long.MAX_VALUE`, and keep `nextSegmentNumber` above every cataloged number. It passed the first two tests and both
reproductions, but left unreadable replicas unmarked with pages of other checkpoints. A replayed creation also deleted a replica that the page already listed.

**Fix:**

- `Inventory` ignores entries from the root's `nextSegmentNumber` on, and never reuses their numbers. The replay creates those whose frames the backup has.
- Recovery verifies all spans if a page is newer than the root: a cataloged span reaches `replayFileNumber`, or a page of data files has a later checkpoint's number.
  The first entry of such a page now ends with that number, since a removed entry leaves no other evidence. Earlier releases ignore it, and their pages lack it.
  The first version missed the number if the root overrode that entry, which the model-run storage recheck showed in 6 of 6 restores.
- A page with keys of another page is rejected. In one run, `tar` took a reused inode number for a hard link between two catalog files.

**Cost:** 8 bytes per page of data files. An ordinary start decodes each span list once more (not timed), and verifies the same files and spans as before.
The first start from a backup with a newer page reads the index of every file with live batches.

**Test:** `CatalogCopyTest` and `OverriddenPageEntryTest`.
