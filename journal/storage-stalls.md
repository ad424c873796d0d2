# Stalls of the group commit

## Problem

Acknowledgements stalled for 40 to 490 ms while all CPUs were idle, mostly in the seconds after a saturation phase. The suspects were
the deletion of spare files, new blocks, catalog writes, and the rename and directory sync at the start of each log file.

## Isolating the cause

A C program imitated six stores on one ext4 disk (no journal, `discard`, one virtio queue). Each writer wrote all bytes that were due,
with `O_DIRECT` and `O_DSYNC`, at 150 MB/s. One suspect ran beside them at a time. Single runs of 1 to 2 s; write latency in ms:

| Beside the writers | p50 | p99 | Maximum |
|---|---|---|---|
| Nothing; the writers overwrite | 0.88 | 4.5 | 29 |
| The writers append instead | 1.45 | 5.5 | 14 |
| They write into `fallocate`d files | 1.50 | 5.9 | 12 |
| A 1 MiB file is written, synced and renamed, and its directory synced, every 30 ms | 0.86 | 3.2 | 9 |
| One `unlink` of 64 MiB per 100 ms | 0.76 | 8.1 | 22 |
| Six threads `unlink` such files without pause | 0.95 | **96** | **387** |
| Truncation in 4 MiB steps, idle for 3 times each step (800 MB/s freed) | 0.85 | 3.9 | 12 |

A discard occupies the device for about 0.3 ms per MiB. The number of spare files followed the append rate, so when the rate fell, all
brokers deleted gigabytes at once. New blocks and catalogs were wrong guesses: on this host, appending reached 2.1 GB/s and overwriting 2.8.

## Changes

| Change | Effect by itself |
|---|---|
| Paced truncation; spare files stay until unused for 30 s (7450729) | The last two rows above. After a step from 500,000 to 50,000 records/s, no commit of six brokers exceeded 32 ms (one run, with the later changes). |
| The next log file is created when the current one is half full | Not measured alone. It moves a directory sync off the commit path. |
| The write buffer is aligned to 2 MiB, so it consists of huge pages | In the C program, 1 MiB writes rose from 1,548 to 2,823 MB/s. A request otherwise has 256 memory segments, which is more than the device takes. |
| Sorting and indexing of chunks move from the event loop to the log worker | Not measured alone |
| Chunks are linked into extents only when the index is used, spans are extended lazily, and batches are copied in arrival order (dbb805a) | At 500,000 records/s, commits under 1 ms rose from 58% to 82%. Profile samples of indexing on the commit path fell from 433 to 62, and of span updates on the loop from 147 to 42 (of about 9,000). |
| Chunk tables are written in one sequential pass (26e3615) | The maintenance threads fell from 0.27 to 0.16 cores at 500,000 records/s. The previous change had raised them from 0.18. |

The first version of the spare file rule kept the space of a deleted topic for up to a minute, which `DeletionTest` caught. An idle store now frees it after 10 s.

## Rejected

| Option | Measurement in the C program |
|---|---|
| A second write in flight, or separate log files for fast and slow segments | 12 writers at half the rate: p50 1.7 ms instead of 0.9, and 0.74 instead of 0.49 at a tenth of the rate. The device serves one request at a time. Recovery would also lose the rule that only the last frame can be torn. |
| `fdatasync` instead of `O_DSYNC` | p50 0.48 against 0.49 ms at 15 MB/s per writer. At 150 MB/s, one run had 0.59 against 0.88 ms; it was not repeated. Both send a write and a flush. |
| `fallocate` or `ftruncate` ahead of a growing log | p50 0.73 and 0.64 against 0.72 ms at 15 MB/s, and no gain at 150 MB/s |

Writing zeros ahead was not tried then, because it doubles the writes. It was [added later for small frames](load-pacing.md#zeros-ahead-of-the-log).

## Disk use with a short retention

Some hosts slow down once more than about 13 GB of distinct blocks were written recently ([bench-disk-use.md](bench-disk-use.md)), and
`main` used 14 GB at 500,000 records/s, although its records expire within 9 s. Rolls by age and retention each waited for a scan that
ran once per second, and a leader did not look for due rolls while others were queued. Both now run when they are due. At 450,000
records/s, one broker rolled after a median of 6.1 s, deleted 3.1 s later, and reclaimed a log file 9.5 s after its last write. It used
22 files, or 8.9 GB for six brokers, plus 8 spare files that the burst at the start had left.

## Result

One run of `main` at 500,000 records/s for 60 s (fd96ba1) had an acknowledgement p99 of 27.1 ms, which misses the 25 ms limit, and a maximum of
97 ms. Two of 307,000 commits took over 32 ms. The data loops were 90% busy, the median garbage collection pause was 7 ms, and the host withheld 0.4 cores.
