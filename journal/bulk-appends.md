# Kafka's default batches: written once, and read back

## Problem

[Bulk files](storage-data-path.md#large-batches) began at 32 KiB, so the 16 KiB batches of Kafka's Java producer were still written twice. The reasons were the cost of cold reads, and the space that holes leave.

## Options

`dev/bulk-benchmark` with three brokers, 1.5 GB of 1,000-byte values and 12 partitions, on a busy 32-vCPU AMD EPYC host. The figures are of all brokers, per value byte.

| Design | Bytes written | CPU of the appends, ns | CPU of a cold read, ns | Read threads' samples |
|---|---|---|---|---|
| Threshold of 32 KiB | 5.08 after 22 s, and rising | 20.4 | 1.26, 1.31 | 1,140 |
| 12 KiB; scattered chunks through the page cache | 3.06 | 12.8 | 3.40, 2.74 | 6,660 |
| **12 KiB; concurrent direct reads** | 3.06 | as above | 2.53, 2.08 | 3,260 |

The last two rows alternated at a load average of 57, with the page cache dropped before each read. The first ran at 39, when the second row's cold read cost 2.24.

A partition's batches are about 190 KB apart in a bulk file, so each is one request. Through the page cache it costs a hint, new pages and a copy. Linux's asynchronous I/O submits up to 21 of them with one call,
into the buffer that is sent. It reads 1.19 bytes per byte, because of the alignment. Any failure falls back to the earlier path, which alone handles bad sectors.
io_uring was not tried, because container runtimes block it by default.

**This is a trade-off.** Every byte saves three writes and about 7 ns, and a cold read of it costs up to 1 ns more.

The appends' CPU time of the first row includes the sorting. Without it, alternating runs on an idle host had 10.9 to 11.8 ns for 0.3 and 10.5 to 12.1 ns now.
[The first comparisons](cost-of-0.4.md#kafkas-java-client) have the other figures of those runs.

## Saturation

Saturated `few-topics` carries **4 to 9% less than 0.3** over 60 s, at 75 to 81% of `fio`'s rate. Both releases write each byte once there, because 0.3 defers its sorting until the data has expired.
On tmpfs the same load reaches 1.69 million records/s, so the CPU is no limit.

| Measurement | Result |
|---|---|
| `fio`, six writers that rewrite 6 GB; that write 14 GB of new blocks | 2,320; 935 MB/s |
| One broker of a saturated run on the busy host | Its loop ran for 0.17 of the time, and its commits for two thirds. It wrote 1.005 bytes per byte, and recycled 9 of about 19 files. |
| That run's six brokers | They held 21 GB, and carried 1.0 to 1.3 million records/s for 14 s, and then 0.3 to 0.4 million. |

So the rate follows the share of new blocks. A guess for the loss against 0.3 is that bulk files are four times as large, expire later and so cover more blocks. The [review](#review) could not confirm it on a busy host.

### Files that grow only in a large store

An idle host confirmed that guess. Six brokers ran saturated `few-topics` with Kafka's client for 40 s, in three alternating runs. `storage.reserved.bytes=192MiB` stopped the growth there. Each run followed two runs of `teams`, which had written less before the second row.

| Bulk files | Million records in 40 s | Peak disk use of three brokers at 60 MB/s, in GiB, on the busy host |
|---|---|---|
| Grow to 256 MiB | 23.1, 21.7, 21.9 | 3.0, 3.8, 3.0 |
| **Stay at 64 MiB** | 25.5, 25.4, 24.1 | 2.3, 2.3, 2.3 |

That is 12% more. The last column was measured with the new rule, under which a file gains one unit per 128 files of its store. A store thus has at most about 1,000 files before they reach their full size.
The disk use of the saturated runs, sampled every 10 s, was 11 to 16 GB in both rows, so the mechanism is shown only at the fixed rate.

The cost: [zeros](load-pacing.md#zeros-ahead-of-the-log) precede small frames only in a file's first unit, and a small store now has only first units. Single batches of 15 KB took 1.17 to 1.20 written bytes per stored byte instead of 1.07 to 1.11.
`dev/bulk-benchmark` has 1.02 either way.

**A wrong guess:** that holes were punched in bulk files just before they expired, which would prevent their reuse. No byte was punched at the fixed rate, even with segments of 17 s.

## Low space

A hole leaves one block per deleted chunk, a quarter of a 16 KiB batch, and only a copy of the file frees that. While space is low, the threshold therefore stays at 32 KiB.

`FailingDiskTest` prompted this. With the lower threshold on a nearly full disk, the store became full during a burst of appends instead of between two, and the batches in flight failed with `OUTCOME_UNKNOWN` instead of `DISK_FULL`.
That answer is true, since a follower closes its link at once when it is full, and a recovery could include its batches. **The window remains** at any threshold under a continuous load. Closing it needs a notice from the follower, so that
the leader drains the segment first.

## Catch-up reads

A profile of 25 reads from memory, after 40 others, on the busy host:

| Part | ns per byte |
|---|---|
| `writev`, in which the kernel allocates, zeroes and copies pages | 0.13 |
| Finding the batches in the cache, mostly cache misses on their headers | 0.06 |
| The rest of the loops: requests, responses and wake-ups, partly in code that is not yet optimized | 0.24 |
| Three idle control loops | 0.17 |

The last two rows depend on the time and on the number of requests, not on the bytes, so one consumer of 700 MB/s overstates them. Nothing was changed here.

## Synchronous producers

With 8 producers on three brokers of the busy host, 55% of the loops' samples are in the kernel, and 30% in two functions that wake or switch threads. Kafka's protocol takes 15%.
Two thirds of the group commits took 0.25 to 0.5 ms, with three replicas on one device, and an append needs two of them in parallel. So the disk alone uses most of the target of 0.45 ms.
Not built: a synced write on the loop itself, which saves two of about eight wake-ups, but stops the loop's heartbeats while a disk hangs.

With 8 producers the commits follow each other without a pause, so an append waits for half of the running one and then for its own. One producer needs 0.58 ms, of which the synced write takes 0.20.
By calculation 8 producers then need 0.68 ms, which is 11,800 records/s, even if the three brokers did not share a device that serves one request at a time. **15,500 needs overlapping commits or fewer wake-ups.**
A second write in flight [was slower](storage-stalls.md#rejected) on this device. A second profile, at 6,800 records/s, had 20% of the samples in thread switches, 13% in wake-ups, and no Java method above 1%.

## Producers with tens of thousands of partitions

Three Java producers wrote to 30,000 partitions with Zipf-distributed topics and keys, on 9 or 12 brokers of the busy host. One run per row.

| Records/s | `batch.size` | Acknowledgement p99 per second, at the end of 25 s |
|---|---|---|
| 6,000 | 16 KiB | 230 to 330 ms |
| 45,000 | 16 KiB | 7 to 9 s, with a median of 0.2 s |
| 45,000 | 64 KiB | 260 to 360 ms |

The sender threads were saturated at both rates. 91 to 95% of their samples are in `RecordAccumulator.ready`, `drain` and `expiredBatches`, which look up every partition in each iteration, and each iteration
sends one batch per partition. Only the hottest partitions fall behind, and larger batches end that.

**A wrong guess:** that leader hints were the cause, as on 0.1. Responses and metadata take under 10% of the samples. A gateway would not help, because the client would scan as many partitions, and send one request per iteration instead of one per broker.

## Review

A second reader checked the write-once path, the asynchronous reads, the balanced topic ids, the follower's prefetch and the small nodes' options. It found no loss and no wrong answer, and two defects:

- If a seccomp filter denied `io_getevents` but not `io_submit`, a read thread repeated the call forever. The call is now probed before each read.
- A file system that fails the probe for direct I/O, but accepts the flag, got direct reads of buffered writes. It now keeps to the page cache.

| Check | Result |
|---|---|
| Three brokers were killed, and restarted with `io_setup`, `io_submit` or `io_getevents` denied | 400 MB were read twice each time, without damage or I/O error. |
| Verified Kafka load with a cache of 32 MiB: a catch-up read; a killed rack. 18 small nodes with a killed rack | No violation |
| `StoreModelTest` with bulk files, 500 seeds of crashes, full disks and damage | Passed |
| The system call numbers, `O_DIRECT` and both structures of aarch64 | They equal the kernel's headers. Nothing ran on that architecture. |
| Followers that fill up under a continuous load | One burst gets `OUTCOME_UNKNOWN`, and no record that got `DISK_FULL` is stored. `FailingDiskTest` now covers this. |

Not run: signals during a read, an exhausted `fs.aio-max-nr`, ZFS, NFS, and a real power loss.

**The threshold stays at 12 KiB.** It does not cause the loss at saturation, where the batches of one group commit merge, so that a threshold of 32 KiB gives bulk files too.
Three brokers ran saturated `few-topics` with Kafka's client for 20 s, in rotating order, at a load average of about 60. The rates are too noisy to show a difference of 9%, so the cause of that loss remains unknown.

| Build | Thousand records/s | Bulk files | Peak disk use per appended byte |
|---|---|---|---|
| 12 KiB | 438, 476, 446 | 55, 60, 59 | 0.71, 0.59, 0.55 |
| 32 KiB | 423, 948, 389 | 44, 114, 45 | 0.66, 0.58, 0.61 |
| 12 KiB, with files that do not grow | 414, 507, 341 | 228, 271, 180 | 0.55, 0.58, 0.57 |

Below saturation it matters. Two topics got 900 MB each at 60 MB/s. One was then read, and the other deleted. Two alternating runs per column:

| Figure | 12 KiB | 32 KiB |
|---|---|---|
| Bytes written per value byte, by three brokers | 3.2 | 6.0 to 6.1 |
| Brokers' CPU in the 25 s after the appends, ns per byte | 1.6 | 7.0 |
| CPU of the second and third cold read, ns per byte | 2.0 to 2.4 | 1.5 to 1.6 |
| Time until the deletion had freed about 1.9 of its 2.6 GiB | 24 to 27 s | 6 s |

Sorting thus repays its CPU time only after about eight cold reads. Holes between interleaved batches free space about four times more slowly, at 25 MB/s per broker.
