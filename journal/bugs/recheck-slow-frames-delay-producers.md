# Producers on slow links delay every other large request by 8 s

**Status:** fixed. It was a regression from [reserving memory for large frames](recheck-large-acks0-restart-loses-records.md).

**Found by:** the model-run check of the fixes.

**Symptom:** While 200 connections sent requests of 900 kB at 100 kB/s each to a broker of 1 GiB, a producer of 900 kB records on a fast link had a median latency of 8.4 s.

**Cause:** Each slow frame holds its reservation for 2 s, and `FrameMemory` granted reservations only in arrival order.

**Fix:** `FrameGate` records whether a connection's large frames arrive within 500 ms. A fast connection may use a separate priority pool, and a new one half of it. The median is now
9 ms, and no slow connection was closed.

**Failed attempts:** None was built. A shorter reservation was rejected, because a frame without one can close its connection, which loses batches with `acks=0`. A smaller share for
slow senders was rejected, because their wait would approach the clients' request timeout.

**Cost:** The pool adds an eighth of `kafka.memory.bytes`, and takes no frame above that. A connection's first large frame still queues while many new slow connections do: 7.6 s in that run.

**Test:** Two methods of `FrameGateTest` failed without the fix.
