# A catch-up over large batches of small records exceeds `bufferBytes`

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** A consumer of 16 ranges with 1 KB records in 8 MiB batches retained 124 MiB of heap, with `bufferBytes` at 16 MiB. With 256 KiB batches it
retained 36 MiB.

**Cause:** `CatchUpReader.startRead` reserves bytes by the mean record size, but a response holds at least one whole batch. The four intervals of a range can
lie in the same batch, whose copies wait uncounted in `Interval.bufferedBatches`.

**Fix:** A read reserves the largest batch that it can return: the topic's `max.message.bytes`, or the segment's size if that is less. Two reads always fit, so that one
that hangs does not stop all ranges, and four fit after a response that was within its requested size.

**Failed attempts:** Allowing only two reads halved the speed of a small buffer, and failed `SmallBufferReadTest`. Relying only on the sizes of responses was not built: one small batch before large ones would defeat it.

**Cost:** Almost none with the defaults. A consumer has fewer reads in flight if `max.message.bytes` is well above 1 MiB, such as 4 instead of 16 at 8 MiB,
even if the batches are small. Batches from before a reduction of `max.message.bytes` are still undercounted.

**Test:** `LargeBatchCatchUpTest`: without the fix, a buffer of 256 KiB downloads 789 KiB before its first delivery. On real brokers, a consumer of 16 ranges
with batches of 8 MiB used 173 MiB of heap before the fix and 52 MiB after it, including the JVM's other objects.
