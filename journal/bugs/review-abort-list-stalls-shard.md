# Listing a range with many aborts paused its shard's leader

**Status:** fixed.

**Found by:** a model-run review of the design, and then shown on real brokers.

**Symptom:** Enabling compaction on a range with 1,000 segments and 300,000 aborts caused elections, and lookups of other topics took up to 5.6 s.

**Cause:** A range's aborts were one list in marker order. Each listed segment filtered all later aborts, each seal sorted all of them, and each trim copied them. A rebuild also encoded them once per scanned segment.

**Fix:** `AbortList` keeps them in immutable chunks of 256, each with its lowest first offset. A lookup searches for the chunks that can overlap, and a change copies one chunk and the references to the others.
A rebuild encodes the aborts once. A bound on a transaction's length would have been simpler, but one long transaction would have made every lookup long again.

One thread applied the operations to a shard's state, with 32 aborts per segment. The figures are from the second of two runs in one JVM.

| Aborts | Seal before | Seal after | Page of 512 segments before | After |
|---|---|---|---|---|
| 32,000 | 0.43 ms | 0.04 ms | 23 ms | 3.2 ms |
| 320,000 | 6.8 ms | 0.07 ms | 944 ms | 3.9 ms |

**Cost:** About 130 bytes of heap per chunk. The chunks were later [packed](limits-aborts-exhaust-heap.md) to 24 bytes per abort. No format changes.

**Test:** `SealedAbortsTest.costOfSealAndListingDoesNotGrowWithAbortCount` failed without the fix. `listsExactlyTheOverlappingAbortsAfterRandomSealsAndTrims` compares the chunks with a plain list.
