# Damage to different batches made a whole segment unreadable

**Status:** fixed

**Found by:** the model-run storage check.

**Symptom:** One inverted byte in another batch of each replica made all five records unreadable, and no repair completed.

**Cause:** One damaged chunk failed a whole read, and a pack file merges small batches into one chunk.

**Fix:** A read returns what precedes the damage. In a damaged chunk of a pack file, `DamagedChunk` accepts each batch whose checksum, epoch and offsets agree with the
index and its neighbors.

**Failed attempts:** Returning only whole chunks passed a test with 4 KiB records, and failed the original reproduction.

**Cost:** None. A chunk of a log file, which is one segment's part of one group commit, still fails as a whole: a recycled file can hold another segment's valid batches.

**Test:** `PartialDamageTest` and `ScatteredDamageTest` fail without the fix. The original reproduction passes.
