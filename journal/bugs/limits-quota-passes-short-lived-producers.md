# Beside a throttled team, `write.rate` does not limit short-lived producers

**Status:** fixed.

**Found by:** the model-run check of the fixes. While 50 throttled producers of one client id filled a quarter of `request.memory.bytes`, another that opened a producer per record wrote at 55 times its rate.

**Cause:** Since c8244009, an early append that did not fit passed at once, and its connection paused afterwards. A client that closes never serves that pause.

**Fix:** `AppendGate.admitFrameSize` reserves the memory when the length prefix arrives. A frame that does not fit stays in the socket until the debt is repaid, in both protocols. Frames of up to 16 KiB always fit.

**Rejected:** Closing every connection whose append does not fit would lose `acks=0` batches without a fault.

**Cost:** A frame's type is unknown at its prefix, so under that memory pressure any frame above 16 KiB of a throttled connection waits. Without security, the client id selects the quota.
If a Kafka connection's first request is a large early Produce that does not fit, it has already been read, so the connection closes, and with `acks=0` its batches are lost.

**Test:** `ByteQuotaTest.keepsRateOfShortLivedConnectionsWithoutRequestMemory` failed without the fix. `holdsBoundedBytesAndKeepsRateWithManyConnections` also checks that no connection closes.
