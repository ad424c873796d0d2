# The store's share of the data path

Three problems, each found in a CPU profile or a byte count of release 0.3: the cost of a stored batch, of a catch-up read, and of writing large batches twice.
"Busy host" is a 32-core Xeon virtual machine with load averages of 20 to 100, where CPU times are up to twice those of an idle one. "Idle host" is a 32-core EPYC one.

## Appends

On `teams` at 150,000 records/s, the store took 36% of the brokers' CPU: 12% on the data loop, 10% in the log writer and 13% for sorting. The kernel's writes were only 6%.
The hottest lines were first accesses to chunk objects, and a sort that learned each batch's address from the previous batch.

| Samples in 8 s of `teams`, one profile each on the busy host | Data loop | Log writer | Sorting |
|---|---|---|---|
| Release 0.3 | 2,865 | 2,396 | 3,053 |
| Chunks in reused primitive arrays; sorting from a table of addresses; the pack file stays open | 2,367 | 2,081 | 2,498 |

`bin/storage-benchmark --stores 1 --topics 300 --ranges 12 --rate 150000`, both builds at the same time in two runs, confirms the workers' part. Per batch, the log writer takes 778 and 805 ns instead of 886 and 890,
and sorting 772 and 833 instead of 1,088 and 1,219. The loop's gain does not show there, because the generator dominates it. In all, the store needs about a sixth less, which is 6% of the brokers' CPU.

| Attempt | Result |
|---|---|
| Reading one byte per cache line of 32 runs before copying them, as a prefetch | Sorting 763 and 852 ns per batch against 772 and 833, and the log writer 8 to 10% worse. One core's memory bandwidth is the limit, not the latency. Removed. |
| Keeping the receive buffers as the cache, and writing them as they are | Not built. Direct I/O needs aligned memory, and a buffer would be pinned for seconds by its last batch. The one copy, while the batch is in the L1 cache, takes about 80 ns. |
| Laying out the cache as the log, which saves the writer's copy | Not built. That copy, its checksums and the grouping are 760 samples, 3% of the brokers' CPU, and the checksums would move to the loop. Each batch would be a chunk, which ends the grouping that bulk files rely on. It is the next step for small batches. |
| One object of one cache line per replica | Not built. A replica has two objects, on which at most 1% of the samples fall. |

A wrong guess: that the cache misses of sorting would overlap once the addresses were known. Most of its gain came from not reopening the pack file for each frame, and from not reading each header twice.

## Catch-up reads

A third of a fetch's CPU time was `Unsafe.setMemory`. Netty's pool frees a chunk of 4 MiB as soon as it is empty, so nearly every large buffer was new, zeroed memory.
The rest was two to four copies, and two to four `open` calls per read, each of which also checks that the data directory was not replaced.

`dev/bulk-benchmark` with three brokers on the idle host, three alternating runs. The figure is the CPU time of all brokers per byte, in ns, as the median and range of 6 to 9 reads.

| Kafka fetch | Release 0.3 | By reference | Target |
|---|---|---|---|
| 1 KB values from memory | 0.84 (0.80 to 1.00) | 0.53 (0.47 to 0.60) | 0.4: missed |
| 1 KB values from pack files | 1.99 (1.93 to 2.11) | 1.13 (1.05 to 1.25) | 0.7: missed |
| 100 KB values, now from bulk files | 2.08 (1.95 to 2.32) | 1.42 (1.35 to 1.52) | |

The one consumer limits the rates, which did not change: about 850, 650 and 400 MB/s. The figures include what three idle brokers use in that time.

| What remains, ns per byte on the busy host | From memory | From disk |
|---|---|---|
| `writev`, in which the kernel zeroes socket pages and copies | 0.29 | 0.43, with the rest of the loop 0.53 |
| The rest of the loop | 0.15 | |
| `pread`; checksums; the index; the rest of the read threads | | 0.17; 0.13; 0.11; 0.17 |
| Control loops | 0.21 | 0.17 |

Only `sendfile` avoids the first row. It cannot verify checksums, and the cache is not a file.

| Other paths, one run each on the busy host | Release 0.3 | By reference |
|---|---|---|
| Kafka fetch from memory with TLS, ns per byte | 2.04 to 2.26 | 1.55 to 1.69 |
| `seglog consume` of 100 KB values, half from disk, ns per byte | 2.4 | 1.4 to 1.6 |
| Brokers of 128 MiB, which have no pool: ns per byte of 100 KB; of 1 KB values; private memory, MB | 3.6; 6.1; 116 | 4.3; 5.7; 114 |

The 100 KB figure of small brokers is a repeated read. Release 0.3 served it from the page cache, which requests of 64 KiB or more now bypass.

Reusing zstd decoders cuts the validation of a batch of 2 KB from 12.1 to 7.1 µs, of 16 KB from 22.0 to 16.4, and of 200 KB by 1 to 17% (busy host, three runs side by side).
Decoding in one call was rejected, because it accepts matches beyond the window that consumers' streaming decoders refuse. LZ4 already reused its buffer.

## Large batches

Release 0.3 only deferred their sorting. Three brokers had written 5.4 bytes per value byte 25 s after a load of 16 KiB batches, and were approaching 6.

| Option | Outcome |
|---|---|
| A region or file per segment | Not built. A commit becomes one write per segment, as in the hot bypass of [storage-layout.md](storage-layout.md), and pads each. |
| Leave log files of 64 MiB unsorted | Not built. A store would have up to 8 times as many files, and a start reads the tail of each. |
| Decide by the file's mean chunk alone | Not built. A light topic beside a bulk one would need a request per batch forever. |
| **Grow the log file to the size of a pack file, and append sorted copies of its few small extents** | Chosen. [The format page](../docs/internals/formats/storage.md#bulk-files) has the rules. |

Three brokers now write 3.006 bytes per byte of 100 KB values, and one store 1.007 with batches of 33 KB. Nothing is deferred.

Cold reads with `bin/storage-benchmark --topics 1 --ranges 12 --value-sigma 0`, after 1.6 GB at 200 MB/s, in MB/s. Idle host, median and range of three alternating runs.
Release 0.3 had 36 s for sorting and up to 5 of 24 log files left. Each read starts a new JVM.

| Batches | One range: 0.3 | Bulk files | All ranges: 0.3 | Bulk files |
|---|---|---|---|---|
| 100 KB | 319 (249 to 323) | 272 (254 to 323) | 1,198 (1,051 to 1,204) | 1,136 (1,057 to 1,376) |
| 33 KB | 248 (230 to 312) | 270 (256 to 286) | 1,319 (1,180 to 1,429) | 1,179 (1,046 to 1,276) |
| 16 KB, with `LARGE_CHUNK_BYTES` of 12 KiB | 310 (263 to 312) | 270 (269 to 322) | 1,212 (1,142 to 1,361) | 1,112 (1,085 to 1,385) |

The ranges overlap, but five of the six medians are 5 to 15% lower.

**The threshold is a trade-off.** With 12 KiB, the default batches of Kafka's Java producer are written once too: 3.05 instead of 5.38 bytes per byte, and 10.0 instead of 14.4 ns of CPU (busy host, one run each).
But their cold fetches cost 1.95 instead of 1.5 ns per byte, because small requests go through the page cache. A hole also leaves one block per chunk on average (calculated): a quarter of a deleted
16 KiB chunk, and an eighth at 32 KiB. Freeing space on a full disk decided for 32 KiB. The two designs differ only in that constant.

Saturated `few-topics` with 2 s of retention, on three brokers of the busy host, carried about 770,000 and 620,000 records/s against 655,000 and 600,000, on 2.9 and 3.2 µs per record against 3.1 and 3.4.
The larger files expire later, so the disk held 12 and 8.9 GB against 8.3 and 7.9. `fio` wrote less than the brokers did in that noise, so **the share of the disk's bandwidth is not measured.**

Limits:

- A file in which small extents exceed 1/16 of the bytes is sorted whole, its large batches included.
- A start sorts the last one or two files of each store, whose mark is not yet in the catalog.
- A store that grows writes its commits to new blocks, which is slower than overwriting the log files that sorting used to free.

## Independent test

Four defects were found by reading the code and the simulator's counters. Each has a test that fails without its fix.

| Defect | Cause | Fix |
|---|---|---|
| A zstd batch with a match beyond its declared window was accepted, although consumers cannot decode it | A reused decoder keeps the larger buffer of an earlier frame. This is the reason for which decoding in one call was rejected. | Only single-segment frames and those with the default window of 2 MiB reuse a decoder |
| Slow small batches made bulk files that were mostly padding | The share of small chunks was compared with the file's size, padding included. The sign was that 26 of 30 simulated seeds had bulk files, with values of at most 16 KiB. | Large chunks must be 7/8 of the file |
| One flipped bit in a supplement cost every batch of its chunk | Only pack files were salvaged | Bulk files are too, unless they are from a backup |
| A recycled file that ended early kept its stale end, which no count of garbage saw | It became a bulk file | It is sorted |

Every tenth simulated seed now has topics of large values; 342 of 362 such seeds wrote bulk files, and none failed. The first version of that workload had no rate limit.
Seeds 400 and 410 then stored 390 and 204 MB, and their decommissions exceeded the progress timeout. Seed 410 had a repair rate of 1.3 MB/s.
A review replayed both on later code without the send limit, and both passed. Seed 400 drew 1.2 MB/s too. The last decommission of seed 410 ended 27 s after the faults, and 4 s after them with 8 times the repair rate.

| Check on three real brokers of the busy host, with librdkafka | Result |
|---|---|
| 96 TLS connections that do not read their fetches for 12 to 32 s; two loops, caches of 128 MiB | Lent pages and read buffers stopped at their limits, and the ack p99 stayed at 62 to 73 ms. All 9,057 records that were read afterward were right. |
| Pauses, a switch to small batches and back, SIGKILL of one broker and of all | No acknowledged record was lost, changed or duplicated |
| A restore of one broker's live `cp -a`; 48 overwritten positions in bulk files, and one broker's deleted indexes; `read_committed` with a third of the transactions aborted | The same, and no aborted record was visible |
| A full ext4 disk with batches of 34 KB; deletion of 1 of 10 topics, and then of 3 more | 108% and 92% of the deleted bytes were free after 10 s. The first deletion copied nearly all live data. |
| `seglog cluster start` after SIGKILL with an active file of 488 MiB, two alternating runs | 5.1 and 4.5 s, against 4.7 and 4.4 s for release 0.3 |
| `dev/check-upgrade --kill` from 0.1, 0.2 and 0.3 | Passed |

Not checked: cold read rates, and power loss outside the simulator. The checks of faults and of the full disk ran before the fixes.
A prepared next log file can be a recycled one of the size of a pack file, and stays allocated while space is low.
