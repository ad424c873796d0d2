# A native consumer cannot catch up if one batch takes over 10 s to arrive

**Status:** open.

**Found by:** the fix of [a related bug](core-catch-up-collapses-on-slow-link.md) of the model-run core check.

**Symptom:** In the simulator, a consumer whose link needs 12 s per batch delivers no sealed record, and reports no failure. The limit is about 0.2 Mbit/s per consumer for batches of
256 KiB, and 0.85 Mbit/s for 1 MiB.

**Cause:** A response holds at least one whole batch, and the read's timeout of 10 s does not consider a partly received frame.

**Fix:** None. It needs reads of part of a batch, or a timeout and a silence detector that count received bytes and can tell the client's slow link from a replica's.

**Failed attempts:** None was built. Counting bytes alone would keep a consumer on a replica whose own link is degraded.

**Cost:** None.

**Test:** `SlowLinkTest.deliversBatchThatTakesLongerThanTheReadTimeout` is expected to fail.
