# A graceful restart can still lose `acks=0` records of many wide producers

**Status:** fixed. The smaller loss, without a warning, has [its own entry](acks0-uncommitted-batches-dropped.md).

**Found by:** the second model-run check of the memory fixes.

**Symptom:** With 56 Java producers (`acks=0`, records of 900 bytes, `batch.size=1024`), 3,000 ranges and three brokers of 512 MiB on a busy host, one
`cluster restart` lost 29,746 and then 198 of 840,000 records. Release 0.2 lost none in its one run. No control was run.

**Cause:** There were three causes of closes. A large frame was read before it had memory, so only a close could free it. Netty reads a whole socket buffer when its
peer closes (`EPOLLRDHUP`), although reading is paused. Each paused connection also retained a read of up to 256 KiB.
With 100 producers, records of 4,000 bytes and `request.memory.bytes=8MiB`, 13 evictions lost 4,459 of 180,000 records. That run lost 445 more without a warning, 6 to 17
per producer. That is less than a request, and two overloaded leaders had closed their link to a follower.

**Fix:** `FrameGate` reserves memory at the length prefix of a frame above 256 KiB, in arrival order, and leaves the frame in the socket until then. A connection
with `acks=0` does not subscribe to `EPOLLRDHUP`. Reads shrink to 8 KiB above half of the limit on connection buffers. A broker now logs the cause when it drops a batch.

**Failed attempts:** Clearing only `EPOLLRDHUP` closed paused connections, because Netty 4.2.21 cannot resume a channel that has no epoll flag. A paused one is now edge-triggered.
The original workload lost nothing in two runs without the fix.

**Cost:** The epoll flags are set by reflection. A sender that stalls within a large frame can delay other large frames by 2 s. A frame that takes longer to arrive can still
close its connection if both budgets are full.

**Test:** `RequestBackpressureTest.storesLargeUnacknowledgedBatchesOfManyDelayedProducers` was an expected failure, and passes.
`ConnectionMemoryTest.deliversBacklogsOfPeersThatCloseDuringPause` covers the sockets.
