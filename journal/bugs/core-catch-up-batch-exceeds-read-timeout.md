# A native consumer cannot catch up if one batch takes over 10 s to arrive

**Status:** fixed.

**Found by:** the fix of [a related bug](core-catch-up-collapses-on-slow-link.md) of the model-run core check.

**Symptom:** In the simulator, a consumer whose link needs 12 s per batch delivers no sealed record, and reports no failure. The limit is about 0.2 Mbit/s per consumer for batches of
256 KiB, and 0.85 Mbit/s for 1 MiB.

**Cause:** A response holds at least one whole batch, and the read's timeout was always 10 s. The silence detector also counted only whole frames.

**Fix:** `BrokerLink` counts the bytes of a partly received frame as progress. `ReadWindow` doubles the timeout, up to 5 minutes, when a read that followed a timeout also times
out with no response in between. Each quick response halves it again. On real brokers behind 150 kbit/s, the first batch of 256 KiB arrived after 69 and 110 s in two runs, and not in 150 s before the fix.

**Failed attempts:** None. Extending a read while its bytes arrive was not built: it would keep a consumer on a replica whose own link is degraded.

**Cost:** After all replicas have hung for minutes while answering pings, a read can wait up to 5 minutes for one that still hangs. A replica whose response arrives slowly is
left at the read's timeout, no longer at the silence limit, and a subscription stays with such a broker. A batch must arrive within 5 minutes.

**Test:** `SlowLinkTest.deliversBatchThatTakesLongerThanTheReadTimeout` and `PartialFrameTest` fail without the fix.
