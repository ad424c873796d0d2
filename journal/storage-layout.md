# Storage layout

## Problem

At 500,000 records/s, each of 6 brokers stores 250,000 batches/s of 600 B in 3,600 active replicas with Zipf traffic.
The brokers share one disk that writes 2.0 GB/s in large direct writes, reads 1.8 GB/s, and serves 49,000 small reads/s.
The payload is 0.9 GB/s, so writing it twice leaves no headroom. Writing it once, in arrival order, scatters each
segment over the log, and lets one cold segment keep every file from being deleted.

## Options

All three share the frame format, group commit, tail cache and recovery of [the format page](../docs/formats/storage.md).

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

## Decision

C. It is the only layout that meets the append targets. It becomes A when that is cheap: a broker that appends less than
64 MiB/s sorts its log files after 30 s with the rest of that rate. Its limits:

- One topic's cold data reads far below the disk's bandwidth until it is sorted, and a broker under constant heavy load sorts only what it must.
- Past the extent budget, about 11 GB of unexpired traffic of this kind per broker, each further byte is rewritten once. One cleaner thread moved about 135 MB/s on the busy machine, which would then limit a data loop.
- Deleted data may stay on disk until it reaches a quarter of the free space.
