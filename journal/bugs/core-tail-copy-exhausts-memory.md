# A recovery copied a follower's missed batches into memory without a limit

**Status:** fixed.

**Found by:** the model-run check of the core.

**Symptom:** A follower had missed 875 MiB, and its disk was slower than its network. When it recovered the lost leader's segments, it exited with `OutOfMemoryError`.

**Cause:** A recovery requested the next chunk as soon as it had appended the previous one, and the cache cannot evict unsynced pages. Nothing limited the number of recoveries that copy at once either,
so even a check of the backlog would have left one chunk per segment in flight. Pushed tails and unclean rebuilds had that second gap too.

**Fix:** Every chunk of `TailCopier` holds one of the loop's `TailTransfers` slots until its target has synced it. A receiver has a budget of the same size for all senders, and skips a chunk beyond it.

**Rejected:** Waiting for `isBacklogged` to end, or refusing a pushed chunk while it lasts, can starve a recovery, because a saturated store is backlogged most of the time.

**Cost:** A loop copies at most 8 to 128 chunks per round trip and sync. A broker that becomes silent during the copies can delay those from other brokers by one timeout of 3 s. No format changes.

**Test:** The four cases of `TailCopyMemoryTest` failed without the fix, with 42 to 51 MB of buffers for a cache of 2 MiB. The reproduction on real brokers passes.
