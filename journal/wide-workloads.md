# Workloads that nothing was tuned for

## Problem

All tuning had used three workloads. Short runs of ten others at `9da1021` found the gaps below. [single-machine-runs.md](single-machine-runs.md#other-workloads) has the later figures.

## Small compressed batches

`main` with zstd failed, on a host with much steal time: its readers fell behind retention. Most batches have one record, and the producer, the leader and each reader set up a codec for it.
A single-threaded loop over a batch of one 530 B record gave:

| Codec | Build, before | Read, before | Build, after | Read, after |
|---|---|---|---|---|
| None | 1.1 µs | 0.3 µs | 0.7 µs (noise) | 0.2 µs |
| LZ4 | 10.2 µs, 133 KB allocated | 12.6 µs, 148 KB | 1.5 µs, 2.5 KB | 0.8 µs, 3.1 KB |
| Snappy | 2.0 µs | 4.2 µs, 34 KB | 1.6 µs | 1.1 µs, 3.2 KB |
| gzip | 14.6 µs | 5.0 µs, 25 KB | 16.6 µs | 3.4 µs, 3.0 KB |
| zstd | 27.2 µs | 15.9 µs, 17 KB | 23.2 µs | 11.0 µs, 2.3 KB |

Buffers are now sized by the batch. The LZ4 library's streams allocate two 64 KiB blocks, so the common frame format is handled directly, on the library's
block codec. For gzip and zstd, the producer skips batches below 1 KiB, which costs disk space on sparse topics. A reused zstd context was not built: its
one-shot call for arrays may accept frames that a consumer's stream rejects. Small zstd batches from Kafka clients still cost 11 µs.

## 1,000 producers

On 600 topics, a cold start failed appends after 10 s: clients closed connections that were silent for 600 ms, and reconnected. The first guess was that this timeout
lacked a backoff, but it has one. The failures were gone after brokers began to accept all waiting connections in one loop iteration (`9ded8ee`), among other changes.

Timelines of closed-loop phases showed seconds without any acknowledgement. Each producer summed the counters of all others, so they now share one estimate.
That was not the whole cause: 1,000 sending threads also starve the thread that takes the samples, and still do.

## The command line

Produce spent 3.8 of 7.2 s in the collector, copying its 64 MiB buffer of small records. With 16 MiB, 5 million lines took 3.8 and 5.0 s instead of 6.4.
Larger young generations and huge pages gave 3.4 to 4.2 s, which is within the noise. For start time, an ahead-of-time cache (0.58 s), ahead-of-time
class linking (0.57 s) and fewer picocli converters (0.57 s) were no better than the class archive (0.51 s). `consume --json` takes 8.5 s instead of 2.3, and was left alone.

## Not fixed

- At a 30 ms round trip, one producer writes 17 MB/s to one range. Five batches of 256 KiB per two round trips allow 21 MB/s.
- On the tunneled network, 200,000 records/s with three readers overloaded the generator's host. One reader fell behind the 3 s retention, which failed that run.
- 1 MB records have a p99 of 45 ms at 100 per second, with a median of 11 ms. The cause was not traced.
