# Compaction of a highly compressed topic exhausted the heap

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** A topic of 16 MiB, whose 3.2 GB of records share one value, ended one broker after another with `OutOfMemoryError`.

**Cause:** A pass collected the output of a whole chunk of input before it wrote any. It also recompressed the records in batches of 64 KiB, which lost the
redundancy between them.

**Fix:** The copy stops, also within a batch, once one chunk of output is pending, and continues when that is written. The survivors of one compressed batch
share an output batch of up to four chunks before compression. A chunk is a 32nd of `compaction.index.bytes`, and at most 1 MiB.

**Failed attempts:** The first test counted the bytes that the simulator's thread allocated, which varied tenfold with the seed.

**Cost:** An output can still be larger than its input if a batch repeats values over more than 4 MiB.

**Test:** `SurvivorMemoryTest` fails without the stop, and `CompactionProgressTest.keepsRedundancyBetweenRecordsOfCompressedBatch` failed without the
larger batches. Both pass with the fix, and so does the original reproduction.
