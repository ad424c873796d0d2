# Compaction after a trim turned aborted records into plain ones

**Status:** fixed.

**Found by:** a model-run review of the design, and then shown on real brokers.

**Symptom:** After a backup, a trim, a compaction and a recovery from that backup, `read_committed` got `a=aborted`, which had superseded `a=committed`.

**Cause:** A trim drops the aborts below the start offset, although their segment stays. Compaction scans from the segment's base, so it copied their batches as committed. Only the start offset hid them, and a recovery reverts that.

**Fix:** The shard lists the trimmed part of an uncompacted segment as an unlisted interval. The markers are still in the segment, so the existing scan finds exactly the dropped aborts.
A segment can now have two such intervals, and the scanner's cache is keyed by the interval.

| Rejected on paper | Why |
|---|---|
| Keeping each abort until its segment is deleted | It changes the effect of commands, and does nothing for the aborts that 0.4 has already dropped. |
| Letting compaction drop the records below the start offset | If a recovery reverts the trim and an old replica of the preceding segment has survived, a key would show an older value than the dropped one. |

**The same mistake elsewhere:** Retention removes whole segments, and a segment and its aborts come from one page of a listing, also when that races a compaction. A rebuild, however, forgot the transactions that were open before
a compacted segment. If the preceding output was lost and a replica of its input had survived, their batches counted as committed. They now count as aborted, as at every other lost marker.

**Cost:** Compaction reads the trimmed part of a segment once more, if the range has had an abort there or later. No format changes.

**Remaining:** An output that 0.4 wrote after a trim may hold aborted records below the start offset, and nothing tells them from committed ones. Only a recovery from a backup that precedes that trim can expose them.

**Test:** `TransactionRebuildTest.keepsTrimmedAbortsOutOfCompactionWhenRecoveryRevertsTrim` and `SealedAbortsTest.abortsOpenTransactionWhoseMarkerCompactionHasRemoved` failed without the fix.
