# Checkpoints of producer state

## Problem

After all brokers restart, no replica has a producer table, so each recovery scanned its whole active segment. With 2.3 GB per broker in 3,600 ranges, the
slowest first append took 27 to 42 s, and each broker read 3.5 GB. My first run showed only 3.5 s: the files were sorted and in the page cache. The benchmark now
evicts them, and turns sorting off for the old build, which cannot sort at the design rate.

## Options

| Option | Outcome |
| --- | --- |
| A checkpoint record per segment in the log | Not built. Readers, copies and offset assignment would have to skip it, and old followers would not. A bound per segment of 64 KiB is still 240 MB per broker. |
| Roll more often, so that seals are the checkpoints | Rejected. One roll per range and minute multiplies the shards' 48 bytes per segment by 60. |
| Scan backward until each producer is found | Impossible: the set of producers is what is unknown. |
| A file per loop, on all three replicas | Rejected. It triples the cost. A recovery without an original replica needs the former leader's answer anyway, unless its disk is lost. |
| A file per loop, on leaders only | Chosen. A follower that recovers asks the former leader for the entry. |

The file needs no place in the safety argument. A segment has one writer, so a table at offset E is right for every replica that reaches E, whatever the file's
age. It is written after the local log is durable up to E, so that the recovered end does reach it. A damaged or absent file means a full scan.

A checkpoint follows 32 times its own size in appends. A fixed interval would cost a quiet broker more than its appends, and a broker with 1,000 producers per range 50 MB each time.

## What each change gained

Slowest of 3,600 ranges, on a host with a load average of 50 to 140. Times vary by a factor of two with that load.

| Build | 0.23 GB | 2.3 GB | Read per broker |
| --- | --- | --- | --- |
| Release 0.1 | 5.1 to 6.9 s | 27 to 42 s | 1.5 times the data |
| Checkpoints | 4.6 to 9.9 s | 3.2 and 12.8 s | 108 to 145 MB |
| Checkpoints and urgent reads | 2.7, 2.8 and 4.6 s | 1.4, 1.8 and 3.0 s | 12 to 43 MB |

I expected checkpoints to be enough. A timeline of the counters showed 6 MB scanned in 1,173 reads, at only 100 reads per second: the store idles its reads while
commits are slow, to protect appends, and here the appends were waiting for those reads. Meanwhile clients and the shard asked other replicas to recover the
same ranges, so half of the attempts were duplicates. A recovery's reads now go first and never idle. What remains is CPU time in a cold JVM: 10,000 ranges took
5.2 s, against 11.4 s for release 0.1 a minute earlier.
