# A catch-up over large batches of small records exceeds `bufferBytes`

**Status:** open.

**Found by:** the model-run core check.

**Symptom:** A consumer of 16 ranges with 1 KB records in 8 MiB batches retained 124 MiB of heap, with `bufferBytes` at 16 MiB. With 256 KiB batches it
retained 36 MiB.

**Cause:** `CatchUpReader.startRead` reserves bytes by the mean record size, but a response holds at least one whole batch. The four intervals of a range can
lie in the same batch, whose copies wait uncounted in `Interval.bufferedBatches`.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** `LargeBatchCatchUpTest` is expected to fail: a buffer of 256 KiB downloads 789 KiB before its first delivery.
