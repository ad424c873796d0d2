# The store's index, the cleaner and cold reads

## Problem

Memory held one extent for each segment in each data file. With 3,600 active replicas that is 3.8 GB of heap per TB, so past about 11 GB
the cleaner had to rewrite every byte to merge extents, and appends waited for it. A pass allocated several objects per chunk and a new
64 MiB buffer, and ran without pause. At 500,000 records/s it raised p99 to between 100 and 430 ms.

## Options

| Option | Estimated heap per TB | Why not |
|---|---|---|
| Keep merging extents, with a faster cleaner | 70 MB | Almost every extent of a 64 MiB file is below 1 MiB, so each byte is written three times or more |
| Files of 1 GiB | 230 MB | Space is reclaimed in large units, and recovery and the cleaner buffer a file |
| One merged index for many log files | Small | Cleaning must read in file order, so it needs the per-file indexes too |
| A bitmap of log files for each replica | 13 MB | It grows with the files that were ever written, not with those that exist |
| **Pack files keep the log's order** | 20 to 35 MB | Chosen. Only this one was built. |

A pack file now replaces consecutive files and is named after their interval (5d5e86e). A replica remembers only intervals of log file
numbers, which stay valid when the cleaner moves its batches. A read bisects the index files of an interval. Recovery no longer chooses
among copies of each extent: it ignores the files that a pack file covers.

The store no longer knows which files a delete affects. It spreads the deleted bytes over the candidates, and counts a file exactly by
reading its index when that estimate reaches half of it. Only an exact count reclaims a file.

With 19,340 files of 128 KiB, as many as 1.3 TB has at the default size, the file list took 2.6 MB and 66,000 spans took 3.7 MB. A store of
that size in bytes was not run. Its restart would read 144 KB of each index, at an estimated 10 s per TB.

What it costs: the extents of a slow segment are no longer merged beyond one file's worth, and a timestamp search in one can scan 4 MiB that
are spread over hundreds of files.

## The cleaner

It now reuses its buffer, allocates no object per source chunk, and has one request of at most 512 KiB in flight. `main` with
`segment.ms=3600000`, so that slow segments pin every file; six brokers of 2 cores, one run each:

| Records/s | Acknowledgement p99 |
|---|---|
| 400,000 for 40 s | 23.8 ms |
| 500,000 | 19 to 37 ms per second for 14 s, with 0.2 cores of cleaning. Then, with about 30 GB in use, commits slowed to over 32 ms and p99 rose to seconds, as on the hosts that limit new blocks. |
| 50,000 with unlimited retention, with and without sorting | 6.7 and 7.9 ms. The second run had more steal time. |

At 500,000 the cleaner freed space more slowly than appends took it. It now starts at 75% garbage instead of 80%, and does not idle for such files.
That change was not measured.

## Cold reads

The device serves about 45,000 requests/s, or 3 GB/s. An unsorted log has a chunk of 0.6 to 7 KB per segment and frame, so only sorting
brings one topic near the bandwidth. Sorting now starts after 15 s instead of 30 s, and keeps up with 80 MiB/s of appends instead of 32.

| Attempt | Result |
|---|---|
| Start scattered reads together with `madvise` on a temporary mapping | Failed. Reading all topics fell from 688 MB/s to under 56, because 48 threads contended for the address space lock. |
| `posix_fadvise` instead, and load the next 3 log files with a busy one (851db4c) | 619 MB/s for all topics, and 113 instead of 97 for the hottest |
| Skip the hint for a file that was just loaded | 728 and 148 MB/s |
| Put the small segments of a pack file together, read 256 KiB around them once the file is busy, and pause sorting during a catch-up (39acc28) | `seglog bench --catch-up` on `main` without load: from 249 to 525 MB/s on 3 brokers, and from 351 to 742 on 6 |
| Idle after reads from 3 ms of commit time instead of 4 (same commit) | Append p99 at 250,000 records/s beside the catch-up fell from 27.0 to 17.5 ms. The first run had more steal time. |

All are single runs. `few-topics` caught up at 1,878 MB/s on 3 brokers once it was sorted. A reader of all topics uses a third of each file
that a broker loads, because it reads each range from one of three replicas.

## Bugs

- The cleaner skipped a duplicate batch of a version 1 pack file, and then treated its neighbors as adjacent in memory. A fixture written by
  version 1 found it before the commit.
- A version 1 pack file is out of log order. A span that crossed one misled the bisection, so intact segments read as damaged after an
  upgrade. A review found it on real brokers; the fixture had no appends after the upgrade. A second case, between two replayed files,
  remained after the first fix. A read now scans the whole span before it reports damage, and the model test also runs with such files.

## Stores that do not open

Each frame now says how many earlier frames had no events, so a store survives any run of unreadable frames that loses none. With both catalogs
or both copies of an event unreadable it cannot open. At first the error printed a command for the operator, because a defect that hit every broker would make
all of them discard their data. Now the broker heals by itself:

| Option | Outcome |
|---|---|
| Empty that store, and keep the storage id | Rejected by argument. It would count as a rolled-back disk, so two such brokers could seal an active segment short without a report. Two lost disks make the range wait. |
| Delete everything and join as a new disk | Rejected, for the reason above |
| Move the files aside, wait like a new disk, and delete them after the exclusion | Chosen. The cluster excludes a disk only while its other copies suffice, so a common defect deletes nothing (`DamagedStoreTest`). |

The move happens in the next process, since the failed one has its Raft files open. The files cannot stay until the repair ends, because on a disk that is over half full the repair needs their space.

## Days of data

A start still read every index to build the spans, about 20 s per TB. At 94 TB the spans would have been 22 million objects (1.3 GB, outside `state.bytes`), and each
checkpoint would have written all 630,000 replicas twice.

| Option | Why not |
|---|---|
| No spans: keep a replica's first and last log number, and bisect | A slow segment is absent from most of its thousand files, so a search scans them. A timestamp search has no bound. |
| Load a replica's spans on demand | `findScanOffset` and deletes would have to wait for the disk |
| A base catalog and a delta | Rewriting a base of 200 MB is a burst of writes and heap that stalls commits |
| **Encoded spans in a paged catalog** | Chosen. Only this one was built. |

Spans now cover 8 MiB and are varints in one array per replica, about 12 bytes each. The catalog also has each file's space accounting, so a start opens no data or index
file that it lists. Its root holds what changed recently, and moves idle entries to pages of 4,096 keys.

One store with 16 KiB files, to get the file and segment counts of a large one; three starts each on a busy host, with the catalog evicted from the page cache but not the directory:

| Data files | Segments | Start |
|---|---|---|
| 18,976 | 34,126 | 1.2 to 1.4 s |
| 182,696 | 315,376 | 4.0 to 4.6 s |

A profile with 629,000 segments showed three sorts of all replicas and the growth of three hash maps. With one sort and presized maps, opening took 1.8 s instead of 2.8 s on
an idle host, and the whole broker's start 6.6 to 7.7 s instead of 9.3 to 9.6 s. A tenth of the files takes 4.6 s. Listing the cold directory takes 0.6 s of that, so it was not overlapped with the catalog.

The periodic searches for files to count, punch or copy scanned the whole list on the data loop. Each now takes 4,096 files per tick.

Two things that a start did implicitly needed replacements. It noticed a missing data file as a gap in the spans; now the catalog lists the file, and its orphaned index names the
replicas. It also recounted every file, which removed files with only duplicates from version 1; now one file per minute is recounted in turn.
