# A burst of `acks=0` records just below 256 KiB loses records without a fault

**Status:** open.

**Found by:** the model-run check of the fixes.

**Symptom:** 300 librdkafka producers each sent five records of 200 kB with `acks=0`, flushed and closed. Three brokers of 512 MiB with replication links of 200 Mbit/s lacked 16 to 75
of the 1,500 records, and 8 if the producers stayed connected. Without a link limit, 500 connected producers lost 818 of 2,500 records of 250 kB. The only log line is
"connection buffers are at their limit". Records of 280 kB were all stored. Release 0.2 stored 326 of the 1,500.

**Cause:** From reading the code, there are two. `FrameGate` admits a frame of at most 256 KiB without a reservation, so paused connections hold partial frames until `BufferMonitor`
closes them. And `deferPeerClose` runs only when a connection's first request with `acks=0` is handled. If that request waits for memory, the producer's close makes Netty read
the whole backlog.

**Fix:** None. A fix must reserve memory for these frames too, at least under memory pressure, and defer the close once a delayed request has `acks=0`. The second change alone
would not help connected producers.

**Failed attempts:** None was built. The first change puts ordinary batches behind [slow senders](recheck-slow-frames-delay-producers.md) unless it is designed against that, and no time
remained for an independent check.

**Cost:** None.

**Test:** `FrameGateTest.boundsMediumFramesOfManyConnections` is expected to fail. It shows the first cause only, not the loss of records.
