# Slow segments, the cleaner and the benchmark's disk use

## Problem

`main` had `retention.ms=5000` and only size limits. At 500,000 records/s its slowest ranges need about 3 minutes to fill 1 MiB, so
every log file held batches of active segments, and none was recycled. Disk use reached 59 GB after 75 s. That had two effects.

**The cleaner started late, and read whole files.** Once the index exceeded its budget, the cleaner moved the live part of the oldest
files. The live chunks were interleaved with dead ones at gaps below the cost of a request.

**Some hosts limit writes to new blocks.** On one virtual machine the disk took 900 MB/s for all 59 GB. On three others it fell from
up to 1,300 MB/s, to about 440 MB/s where the drop lasted, once 12 to 15 GB were in use. Each write then took 10 to 15 ms, for about
30 s. That is 250,000 records/s. On one of them `few-topics`, which recycles its files, wrote 24 GB without the drop. A write cache in
the host would explain it.

## Chunks ordered by rate

A frame now sorts its chunks by the logarithm of their segment's mean rate, in alternating directions, so the slow chunks of two frames
form one region. The format is unchanged. One run each at 500,000 records/s, on a contended host:

| | Before (`7a3b295`) | After (`ff087ef`) |
|---|---|---|
| Disk reads and writes in the first full 5 s of cleaning, MB/s (appends: 900) | 616 and 1,047 | 361 and 1,132 |
| Bytes read per byte moved | 4.2 | 1.6 |
| Broker cores | 8.1 | 8.3 |
| p99 per second while cleaning | 122 to 766 ms | 98 to 434 ms |

Cleaning at this rate still breaks the latency limit. Its pacing and its allocations were not examined.

## Rolls by age

`main` and `many-topics` now set `segment.ms=6000` and `retention.ms=3000`. Every range then rolls and expires during a run, whole files
die, and disk use stayed at 9 to 15 GB.

This changes the workload in both directions, so figures from before and after are not comparable:

- The cleaner no longer runs. A deployment with long-lived slow segments between fast ones pays the cost above.
- There are 1,200 rolls per second. With 5 s segments, the control loop took 15% of a core instead of 5%, and a search ended at 345,000
  records/s. Before its cleaner started, the old workload had a p99 of 17 to 26 ms in five of six seconds at 500,000.

The store also reuses its newest spare file instead of the oldest, which keeps the set of rewritten blocks small. That was not measured
alone.

## The search under noise

Three searches on a host that withheld up to 3.8 of the 32 vCPUs on average ended at 14,156, 90,064 and 14,111 records/s. In two, six
trials in a row failed within 8 to 13 s, and all later ones passed with a p99 of 6 to 20 ms, but the upper bound never rose again. The search
now tries 25% above its result, and bisects again if that passes.
