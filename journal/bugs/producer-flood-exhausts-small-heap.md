# Many new producers on thousands of ranges exhaust a small heap

**Status:** open; not traced.

**Found by:** the model-run check of the capacity fixes.

**Symptom:** With new topics of 300 ranges, `segment.ms=2000` and 16 producers each, all three brokers of 96 MiB exited with `OutOfMemoryError`, also at 231b74e8.
At 256 MiB, a broker exited in 4 of 6 runs with `RewritingFile`, and in none of 3 at 231b74e8.

**Cause:** Possibly that of [the journal rewrite](journal-rewrite-exhausts-heap.md): with its fix, 3 runs at 256 MiB had no exit. 96 MiB was not run again.

**Failed attempts:** Without the followers' producer checkpoints, 2 of those 6 runs, brokers still exited.

**Test:** None; it needs a real heap.
