# An `acks=0` burst over TLS ends the leader with `OutOfMemoryError`

**Status:** fixed. The two leads under Cost became [a bug of their own](uncounted-unsent-and-throttled-frames.md).

**Found by:** the model-run check of the fixes.

**Symptom:** 1,200 librdkafka producers each sent 15 records of 100 kB with `acks=0` over TLS to three brokers of 512 MiB. The leader exhausted its 256 MiB of direct memory
within seconds. Without TLS, or with `acks=all`, it survived.

**Cause:** There were two. A build that logged its buffers five times a second measured both.

1. `RequestGate` admitted every Produce with an estimate of up to 256 KiB beyond `request.memory.bytes`, one per connection. With `acks=0` that estimate stands for two copies
   of the batch, so only the number of connections bounded them.
2. Almost every read ends within a TLS record. Netty's `SslHandler` then retains the whole receive buffer, of up to 256 KiB, while the connection is paused. `ConnectionMemory`
   counts only decrypted bytes.

| Peak at the leader, in MiB | Before | After, two runs |
|---|---|---|
| Request memory, with a limit of 61 | 193 | 61, 61 |
| Buffers of `SslHandler` | 74 | 11, 8 |
| Undecrypted bytes in them | 7 | 11, 8 |
| Direct memory | 256 | 113, 112 |

**Fix:**

1. Such a Produce exceeds the usual thresholds only up to 3/2 of the limit, and up to the limit for one principal. Beyond that it waits, like a larger one. A waiting Produce
   keeps its frame reservation even if it has at most 64 KiB, or the waiting copies would grow with the connections instead.
2. `CompactingSslHandler` copies an incomplete record to a buffer of its own size after the reads of each event.

The first case then stored all 18,000 records in three runs. One run each lost nothing with 2,500 × 6 × 60 kB, and with closing producers at 1,200 × 8 × 100 kB and
1,500 × 5 × 30 kB, all over TLS, and at 1,500 × 8 × 60 kB without it.

**Failed attempts:** With the first change alone, 1,200 producers that sent 100 kB continuously still ended the leader. Counting the TLS buffers in `ConnectionMemory` was
rejected without a build: they alone exceed its limit, so it would close connections and lose their batches.

**Cost:** An accepted TLS connection copies up to 16 KiB per read event. Throughput was not measured. Batches that a broker retries for a blocked range can now fill the higher
threshold and then the frame memory, which delays other appends above 8 KiB: those of the same principal, or all without security.

While 1,200 producers sent 100 kB continuously, records of 200 to 900 kB with `acks=all` took at most 4 to 9 s in three runs. In a fourth, on CPUs shared with a build, the leader
changed, they took 20 s, and one timed out.

Two leads remain. In that fourth run, forwarded batches timed out, and the former leader's connection buffers grew to 127 MiB, probably as unsent frames of an outgoing
connection, which `ConnectionMemory` does not count. From reading the code, a frame that waits for the write quota has no reservation; 1,200 × 2 × 250 kB under a quota of
30 MiB/s lost nothing.

**Test:** `ProduceAdmissionTest` and `TlsReceiveBufferTest` failed without the fix.
