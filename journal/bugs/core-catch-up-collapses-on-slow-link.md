# A native consumer that caught up over a slow link received almost no records

**Status:** fixed. [One case](core-catch-up-batch-exceeds-read-timeout.md) was fixed later.

**Found by:** the model-run core check.

**Symptom:** Behind 4 Mbit/s, a default consumer got 4 MB of records in 160 s and none in the last 90 s, while the link carried 77 MB. `poll` threw nothing.

**Cause:** The consumer kept `bufferBytes` of reads unanswered whatever the bandwidth, and a read's timeout of 10 s includes its wait behind the others. A read that timed out was
repeated while its response was still queued, and that response was discarded, so the queue grew until every response was late.

**Fix:** `ReadWindow` limits the unanswered bytes, including those of cancelled readers. It starts above `bufferBytes`, halves when a read times out or loses its connection, and drops
to 2 s of the measured rate when a read takes over 5 s. It grows by each answered read, up to 2 s of that rate. A read that fails over does not wait for the window, but is shortened. No timeout has changed.

| Link | Records as a share of the link's bytes, before | After |
|---|---|---|
| 1 Mbit/s | Not measured | 85% |
| 4 Mbit/s | 5% | 89% |
| 8 Mbit/s | 15% | 85% |
| 20 Mbit/s | 65% | 91% |
| 20 consumers on 100 Mbit/s | 27% | 79% |

Each figure is one run of the original reproduction, with 3 brokers and 12 ranges.

**Failed attempts:** With a small window, pipelined reads of one segment returned the same batches, and half of the link was wasted in the simulator. A range now has one
shortened read of a segment at a time. Extending the timeouts while a connection receives bytes was not built: a consumer would stay with a replica whose own link is degraded.

**Cost:** None until a read is late or loses its connection. The window then needs up to 11 round trips to regain its size. While it is small, a read that hangs can delay the
consumer's other ranges until it fails over.

**Test:** The three cases of `SlowLinkTest.usesMostOfTheLinkForRecords` delivered nothing without the fix, and pass with it. Its two failover tests pass with and without the fix.
