# Storage layout

## Problem

At 500,000 records/s, each of 6 brokers stores 250,000 batches/s of 600 B in 3,600 active replicas with Zipf traffic.
The brokers share one disk that writes 2.0 GB/s in large direct writes, reads 1.8 GB/s, and serves 49,000 small reads/s.
The payload is 0.9 GB/s, so writing it twice leaves no headroom. Writing it once, in arrival order, scatters each
segment over the log, and lets one cold segment keep every file from being deleted.

## Options

All three share the frame format, group commit, tail cache and recovery of [the format page](../docs/internals/formats/storage.md).

| Layout | Added | Removed |
|---|---|---|
| **A. Write-ahead log.** Each complete log file is rewritten at once, sorted by segment. Appends wait when 8 files are pending. | b951a3d, beffc5f | 6fb43fd |
| **B. Hot bypass.** As A, but up to 24 hot segments have their own synced files, which are not rewritten. | cb4aa21 | 8e154cc |
| **C. The log is the store.** The cleaner runs only for disk space, for index memory, or with spare bandwidth. | 6fb43fd | kept |

One file per segment was not built. It writes twice like A, and adds up to 3,600 fsyncs per checkpoint and a file per replica.

The comparison is unfavorable to A and B in two ways. They read each log file back from the disk on one thread, where
a tuned version would flush from memory; such a version is still limited to half of the disk's bandwidth, about 1.65 million
batches/s, unless data expires first. B opens its 25 logs one after the other, which explains its restart time.

## Appends

`bin/storage-benchmark DIR --warmup-seconds 7 --seconds 5 --retention-seconds 3`: 6 stores on an otherwise idle
32-core EPYC virtual machine, three alternating runs. Median and range; rates are for all stores together.

| | A | B | C |
|---|---|---|---|
| Saturation (`--rate 0`), million batches/s | 1.65 (1.40-1.95) | 1.90 (1.87-2.09) | **3.11** (2.95-3.34) |
| Bytes written per payload byte there | 1.42 | 1.26 | **1.02** |
| 1.5 million batches/s offered: p50, ms | 114 (22-555) | 38 (34-47) | **1.4** (1.3-1.5) |
| The same: p99, ms | 2,056 (833-2,225) | 166 (154-253) | **3.5** (3.3-5.2) |
| Mixed retention (`--rate 125000 --keep-every 10`): p99, ms | 41 (31-43) | 71 (65-89) | **3.6** (3.4-3.7) |
| The same: bytes written per payload byte | 2.05 | 1.71 | **1.08** |
| The same: GiB on disk for 2.4 GB of live data | 4.3 | **3.0** | 5.5 |
| Restart with about 4 GB, s | 0.58 | 4.5 | 0.54 |

C saturates at 1.9 GB/s, which is the disk's limit. A stays below 2 bytes per byte at saturation only because
retention deletes data before the lagging rewrite reaches it. In B the 24 hottest segments carry 30% of the bytes, and
an acknowledgement waits for the slowest of 25 synced writes. The mixed run is too short for C's 30 s cleaning rules.

With `seglog bench --workload main --brokers 6 --cores-per-broker 2 --saturate --warmup 12s --duration 10s`,
alternating, on a machine with a load average of 36 to 53 (thousand records/s): A 255, 428, 297; B 326, 416, 434;
C 713, 401, 503. The order of the medians agrees, but the noise is as large as the differences. The first run of A had 8 timed-out appends.

One store of C at 600,000 batches/s with no deletes, for 37 s (one run): it passed the extent budget, and the cleaner
began to rewrite, with p99 12.8 ms overall. Reopening it with 13.2 GB took 0.70 s, with compiled code and cached index files.

## Cold reads

This is what C costs. Single runs on a busy machine; one store with 1.4 GB that is under 30 s old, so C has sorted
none of it. Repair reads whole segments in the same way, and was not measured separately. Reads of B were not measured.

| MB/s | A | C |
|---|---|---|
| The hottest topic | 432 | 47 |
| 6 sparse topics | 56 | 18 |
| All topics | 753 | 261 |

A hot segment has about 7 KB per group commit, and a sparse one a single batch, so reads are limited by the request rate.
These changes followed, measured with 6 stores reading all topics (one run per figure, busy machine):

| Change | Alone, MB/s | Beside 750,000 batches/s: MB/s | Append p50, ms |
|---|---|---|---|
| Buffered reads, nearby chunks coalesced | 432 | | |
| Prefetch a file after small reads have cost a quarter of it (19d8198) | 931, 755 | 607, 760 | 19, 19 |
| Idle after a read while commits take over 3 ms (d93104b) | 917, 959 | 589, 645 | 5.8, 6.4 |
| Direct reads until the file is prefetched (9313047) | 1,010 | 335, 299 | 7.4, 9.1 |
| At most 64 device requests per read (7a283bf) | 903 | 394, 386 | 5.2, 5.4 |

The last two came from a wrong guess. Append p99 stayed between 30 and 90 ms, and the suspect was the device's 8 MiB
read-ahead. A trace of slow commits then showed other causes: the first commits of a reopened store (50 ms, which the
benchmark now excludes by a warm-up) and G1 pauses of 20 to 28 ms. Neither change shows a gain above the noise. They
stay because they bound what one read can put in the device's queue.

On the idle machine, three runs of the final code: 1,022 MB/s (913-1,035) alone; and 646 MB/s (628-686) beside 750,000
batches/s, with append p99 25.6 ms (20.8-26.9) under G1.

## Second comparison

C then had two limits: past about 11 GB per broker it rewrote every byte to bound its index, and it sorted little. **D** is C with the
changes of [storage-index.md](storage-index.md) and [storage-stalls.md](storage-stalls.md). The commits are a8656d4 (A), cb4aa21 (B), 9da1021 (C)
and dbb805a (D), all under the same `bin/storage-benchmark` code and JVM options. Six stores on an otherwise idle 8-core virtual
machine, whose disk is faster than the one above; median and range of three alternating runs.

| | A | B | C | D |
|---|---|---|---|---|
| Saturation, million batches/s | 2.39 (2.27-2.87) | 2.67 (2.21-2.70) | 4.63 (4.23-4.70) | **5.43** (5.00-5.64) |
| Bytes written per payload byte there | 1.26 | 1.15 | 1.02 | 1.02 |
| 1.5 million batches/s: p99, ms | 106 (94-151) | 178 (135-180) | 6.2 (5.7-6.6) | **4.8** (3.6-5.7) |
| Mixed retention: p99, ms | 29 (27-31) | 68 (67-94) | 5.7 (4.3-6.9) | **3.9** (3.4-5.5) |
| The same: bytes written per payload byte | 2.07 | 1.69 | **1.09** | 1.13 |
| The same: GiB on disk for 2.3 GB of live data | 4.0 | **3.0** | 10.5 | 7.9 |
| Growing log: p99, ms | 18.7 (16.1-21.4) | 40 (36-57) | **4.2** (2.3-5.7) | 5.6 (4.9-5.9) |
| The same: bytes written per payload byte | 2.00 | 1.81 | **1.08** | 1.37 |
| Opening its 10 GB in a new process with an empty page cache, s | 0.37 (0.35-0.45) | 0.61 (0.56-0.70) | 0.40 (0.33-0.47) | 0.46 (0.26-0.55) |
| Cold read of the hottest topic, MB/s | 473 (469-487) | **2,416** (1,541-2,452) | 85 (83-94) | 177 (173-185); sorted 2,066 (2,054-2,520) |
| Of 6 sparse topics | 171 (135-202) | **196** (173-255) | 47 (44-49) | 67 (66-78); sorted 124 (117-147) |
| Of all topics, segment by segment | 1,095 (944-1,101) | 1,100 (1,042-1,202) | 618 (580-650) | 786 (706-909); sorted **1,245** (1,138-1,278) |

| Run | Options |
|---|---|
| Saturation | `--rate 0 --warmup-seconds 5 --seconds 4 --roll-seconds 2` |
| Fixed rate | `--rate 250000 --warmup-seconds 6 --seconds 4` |
| Mixed retention | `--rate 125000 --keep-every 10 --warmup-seconds 17 --seconds 6` |
| Growing log | `--rate 125000 --warmup-seconds 5 --seconds 17 --roll-seconds 3600 --retention-seconds 999` |
| Reads, after dropping the page cache | `--reuse` with `--read-topics 1`, `--read-from 300 --read-topics 6` or `--read-topics 600` |

D had sorted a third of the growing log when the appends ended, and "sorted" is after `--idle-seconds 32`. In a longer run at this rate it
approaches 2 bytes per byte, like A. The last row is what the sources of a repair do, and its destination appends; a whole repair was not timed.

## Decision

D. Only C and D meet the append targets. The bypass reads one hot topic fastest, but its 25 synced writes per commit miss the latency
limit even at half the target rate. D becomes A when that is cheap. Its limits:

- One topic's cold data reads far below the disk's bandwidth until it is sorted, and a broker that appends more than 80 MiB/s falls behind in sorting.
- A sparse topic stays limited by the device's request rate.
- Deleted data may stay on disk until it reaches a quarter of the free space.

## Reopened: days of data, and a disk per broker

The comparisons above ran for seconds, on one disk for six brokers, with a retention of seconds. That rewarded writing each byte once. At the design
point a broker has its own disk, takes 156 MB/s in 3,750 replicas, and keeps it for days, so every byte is sorted in the end and D has four faults:

| Fault of D | Evidence |
|---|---|
| It sorts 80 MiB/s, by reading each log file back | After 30 s at 156 MB/s, 21 of 39 files were unsorted. One range read at 28 MB/s, and the device read 28 times its bytes. |
| Even sorted, a 64 MiB pack file has 18 KB of a mean range | Calculated. Each extent costs three index reads and a data read. |
| Only copying frees space in a shared file | On three full brokers with 20 topics, deleting two freed nothing in 30 s, and appends stayed refused. Near the threshold, appends stalled for 6.5 s. |
| A start reads every index | See [storage-index.md](storage-index.md#days-of-data) |

### Options

| Option | Why not |
|---|---|
| One file per segment, flushed from memory | Not built. Deletes and starts become trivial, but each flush is 3,750 appends and their metadata, and a slow segment either pads each append or rewrites a synced sector. |
| D with a higher sorting rate and larger packs | Not built. It reads every byte again, and needs a sort buffer as large as the pack besides the cache. It remains as the fallback. |
| Packs separated by retention, so that they die whole | Not built. The store does not know the retention, which can change, and deleting a topic would still need copying. |
| **E: sort half of the tail cache into one pack, and punch holes** | Chosen |

The budget of 2.1 writes per byte decided much. The log costs 1.03 plus padding and the pack 1.00, which leaves nothing for copying garbage, and not even the
2.2% of a log index. So garbage is freed by holes, and a log file gets an index only if it leaves the cache unsorted. A pack keeps each topic's segments
together, because they expire together and then leave one hole. A file that is still getting deletes is not punched unless space is short: with one
retention it is about to be removed whole.

### What each change gains

The host was shared and busy, with load averages of 40 to 130 on 32 cores, so the byte counts are reliable and the times are not. Single runs; "two loops" is
`bin/storage-benchmark --stores 2 --topics 625 --ranges 3 --zipf 0 --rate 130000`.

| Change | D | E |
|---|---|---|
| Sorting from the cache, two loops for 30 s: bytes read per appended byte | 0.53, with 54% unsorted | 0.00, with only the cached tail unsorted |
| The same: CPU per byte; append p99 at a load average of 43 | 8.8 ns; 14.6 ms | 8.2 ns; 6.8 ms |
| Packs of 256 MiB: one range, device bytes per byte and speed at that load | 28; 28 MB/s | 1.09; 234 MB/s |
| Holes: freed within 5 s of deleting 2 of 20 topics on a full disk of 1.2 GB | 0 | 109,000 KiB of about 106,000 deleted |
| Hysteresis and holes: longest stall in 40 s near the threshold | 6.5 s | None; the worst second had a p99 of 158 ms |
| Writes per byte with two retentions at 78 MB/s, 82 to 90% full | 1.73, because much expired unsorted | 2.03 to 2.04 |
| The same at a tenth of the rate and size | 2.77 | 2.14, of which about 0.1 is the padding of small commits |

E costs what D saved: data that lives for seconds is now written twice too. `storage.background.bytes.per.second=0` turns sorting off for such a cluster.

### Wrong guesses

- The first version sorted in bursts, at half of the device's time. On virtual machines with one disk queue, D's sorter had raised p99 from 12-19 ms to
  20-70 ms, so a pass is now spread at twice the append rate, in single writes of 512 KiB. Its own effect was not measured.
- The cleaner then still idled in proportion to commit times above 3 ms. On a disk with 4 to 5 ms commits it fell behind: 16 of 24 files were unsorted after 40 s. Yielding
  only adds an index and a read to the same work, so it now yields from 10 ms. In the next run on that host, it read nothing from the disk.
- A larger cache means more first touches of memory, which are slow in a virtual machine and were on the data loop. A worker now touches two pages ahead. Not measured alone.
- A stop that took a minute near a full disk did not reproduce: it took 0.8 to 3.3 s in both versions. Reading found two causes, and both are fixed. Any
  single seal counted as progress of the handover, and closing waited without a limit for a write that retries on a full disk.

### Limits

- One range's cold read is four dependent requests per extent, so it follows the device's latency and the cache size. Overlapping them through the page cache was
  estimated at 30% and not built.
- Holes are punched per file. Deleting a tenth of 94 TB visits 180,000 files, which takes far longer than 30 s, but frees space faster than appends take it.

## Pacing group commits

With no delay, a broker at 1,000 records/s made 5,100 disk writes/s, and its log thread was always busy. A fixed delay would slow a single writer that awaits each
append by the whole delay. A commit therefore delays the next only if it had several chunks: half of `storage.commit.interval` for two, and all of it from three.
In `CommitPacingTest`, 10,000 batches/s on a disk with 0.1 ms writes take about 500 commits/s, and a single writer is not delayed. The default of 2 ms adds 1 ms to the mean
latency (p50 1.3 to 2.2 ms in the run above), and keeps padding near 1% at the design point. Comparing 0, 1 and 2 ms on the busy host gave only noise, because its commits took over 3 ms.
