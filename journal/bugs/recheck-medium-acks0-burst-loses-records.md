# A burst of `acks=0` records just below 256 KiB loses records without a fault

**Status:** fixed.

**Found by:** the model-run check of the fixes.

**Symptom:** 300 librdkafka producers each sent five records of 200 kB with `acks=0`, flushed and closed. Three brokers of 512 MiB with replication links of 200 Mbit/s lacked 16 to 75
of the 1,500 records, and 8 if the producers stayed connected. Without a link limit, 500 connected producers lost 818 of 2,500 records of 250 kB. The only log line is
"connection buffers are at their limit". Records of 280 kB were all stored. Release 0.2 stored 326 of the 1,500.

**Cause:** There were four. The last two showed once the first two were fixed.

1. `FrameGate` admitted a frame of at most 256 KiB without a reservation, so the partial frames of all connections grew until `BufferMonitor` closed some.
2. `deferPeerClose` ran only when a connection's first request with `acks=0` was handled. If that request waited, the producer's close made Netty read the whole backlog.
3. If one epoll event reported a producer's first Produce and its close, Netty read the backlog although the handler had just deferred the close.
4. The `BatchValidator` of each connection kept its last batch reachable. For a request that had waited, that is a heap copy of the frame, which no budget counted.

**Fix:**

1. Every frame above 8 KiB needs a reservation. A new batch pool serves only frames of up to 256 KiB, so they need not queue behind large ones. Half of it is for frames of up to
   64 KiB, which release their reservation on arrival. The timeout of 2 s still keeps stalled frames from blocking others, and a frame of up to 256 KiB is never refused after it.
2. The close is also deferred when a frame waits for memory or for the write quota, or a Produce with `acks=0` waits for `request.memory.bytes`.
3. A Kafka connection subscribes to `EPOLLRDHUP` only during a pause, and only if its close is not deferred.
4. `BatchValidator` and `RecordCursor` drop the buffer after a batch.

These runs used three brokers of 512 MiB, one range and no link limit, on a busy host. Each entry is one run.

| Producers × records × size | Lost before | With 1 and 2 | With all four |
|---|---|---|---|
| 500 × 5 × 250 kB, connected | 740 | 0 | 0, 0 |
| 300 × 5 × 200 kB, closing | 24 | 0 | 0, 0 |
| 1,500 × 3 × 30 kB, closing | not run | 63 | 0, 0 |
| 1,500 × 8 × 60 kB, closing | not run | 13 | 0 |
| 2,500 × 2 × 250 kB, connected | not run | `OutOfMemoryError` twice | 0 |
| 500 × 1 × 900 kB, connected | `OutOfMemoryError` | not run | 0 |

**Failed attempts:** The first two changes alone, as the table shows. Two designs were rejected without a build. Deferring every close would keep the waiting requests of clients
that have gone. A second budget of the same size for medium frames would, with the first, exceed the limit on connection buffers.

**Cost:** The batch pool adds an eighth of `kafka.memory.bytes`. A connection whose frame has once waited for memory notices its client's close only after a pause, not during it.
Each pause of any other Kafka connection takes two more `epoll_ctl` calls. Throughput was not measured.

Frames above 64 KiB can now wait behind slow senders of up to 256 KiB, or behind such requests that wait for `request.memory.bytes`. This is the median latency with `acks=all`
while 200 connections sent frames at 100 kB/s each:

| Slow frames | Record of 20 kB, before | After | Record of 200 kB, before | After |
|---|---|---|---|---|
| 900 kB | 7 ms | 6 ms | 7 ms | 7 ms |
| 250 kB | 3 ms | 3 ms | 3 ms | 517 ms, at most 2.4 s |

From reading the code, connection buffers can still reach their limit if hundreds of frames each take over 2 s to arrive, or if thousands of connections each hold 8 to 16 KiB.
The close of a client whose very first request is a Produce can also precede its transfer to a data loop, and then its backlog is read at once.

**Test:** These failed without the fix: `boundsMediumFramesOfManyConnections` and two more methods of `FrameGateTest`, both methods of `PeerCloseDeferralTest`,
`ConnectionMemoryTest.deliversBacklogsOfPeersThatCloseBeforeFirstRead` and `BatchValidatorTest.retainsNoValidatedBatch`. The deferral for the write quota has no test:
400 closing producers under a quota lost nothing with or without it.
