# JVM options of brokers and the generator

## Problem

With the write-once store, `main` reached 600,000 records/s but its p99 was above 100 ms at every high rate. The GC logs explained much
of it. A broker paused for a median of 23 ms (at most 55) about every 5 s. Each pause delays a sixth of the traffic, and a loop that is
70% busy needs twice the pause to drain the backlog, so six brokers delay more than 1% of the records. A pause of the generator
delays all records.

## Method and noise

Six brokers with 2 cores each, on 32-vCPU virtual machines that ran nothing else. Their hosts had other tenants, and some limited
the disk ([bench-disk-use.md](bench-disk-use.md)). Every row is **one short run**, so only large differences mean anything. Several
runs that were meant to isolate one option hit the disk limit and gave only pauses and warm-up rates.

## Brokers

| Options | Young pauses, ms | Thousand records/s in seconds 2, 3, 4 of a cold start | p99 at 500,000/s, per second |
|---|---|---|---|
| G1 defaults | median 23, at most 55 | not recorded | 288 to 1,302 ms, with the untuned generator |
| Huge pages and pre-touch; tuned generator | median 20, at most 45 | not recorded | 25 to 67 ms |
| The same with `data.loops=2` | median 16, at most 44 | not recorded | 37 to 45 ms, on 11.7 cores instead of 8.7 |
| One loop, 48 MiB young generation, tenuring after 1 collection | median 7, at most 16 | 58, 194, 353 | disk limit |
| Plus pooled allocator, no accessibility checks, huge pages for `malloc`, compiler threads at nice 10 | median 3, at most 7 | 105, 303, 517 | 17 to 26 ms, and 117 once |
| The same without pre-touch and nice | the longest were 10 to 14 | 40, 129, 242 and 54, 189, 422 | disk limit |
| Plus less inlining | the longest were 7 to 16 | 102, 377, 564 and 66, 294, 457 | disk limit |
| Shenandoah instead of G1 | below 1 | 34, 120, 257 | disk limit |
| ZGC instead of G1 | not recorded | 58, 169, 346 | 41 to 280 ms |

Chosen: G1 with the small young generation, huge pages, pre-touch, the Netty options and less inlining. The extents of recent log files
were presumably what the default copied up to 15 times. The experiments with inlining also set `LiveNodeCountInliningCutoff`, which was not
kept. The nice value needs `ThreadPriorityPolicy=1`, which warns for users other than root.

Costs: a broker touches its initial heap at start (512 MiB with 4 GiB of memory), huge pages round its resident size up, and a use of a
released buffer is no longer detected in production. Tests keep that check. Brokers with at most 512 MiB get none of these options.

One data loop per 2 cores stays the default. A second loop doubles the frames and synced writes, and used its core on those.

## Generator

| Options | Result |
|---|---|
| G1 with `MaxGCPauseMillis=5` | On a busy host, the heap grew to 22 GB and pauses took 60 to 380 ms. |
| ZGC, 4 to 8 GB, pre-touched | No visible pauses; 8.8 to 9.2 cores at 500,000/s |
| ZGC, huge pages requested, tenuring after 1, default maximum | 13.9 cores and a p99 of 1 s (brokers on Shenandoah) |
| ZGC with a soft limit at the initial size (`493ee71`, removed in `ab1dd15`) | Its workers took 26% of the generator's samples at saturation, against 8% for G1. Its three full runs had a contended host. |
| G1, 3% of memory, huge pages, pre-touch, tenuring after 1 (chosen) | 7.6 cores at 758,000/s; pauses of 12 to 16 ms |

The choice is not well established. G1's pauses are part of every reported p99, and one pause took 2.8 s on a fresh virtual
machine, probably to touch a heap expansion.

## Failover is limited by compilation

A killed rack stalls `main` for 1.0 s at 230,000 records/s, and ranges that keep their leader for 0.6 s. In a compilation log at
150,000/s, a survivor discarded 62 optimized methods within 0.8 s of the kill, among them the event loop, append, replicate, push and
Raft message code. Each had a branch that had never been taken. In a profile around a kill, the compiler threads had more samples
(433) than the data loop (381), while the loop had half as much load again.

| Attempt | Stall: leader lost, leader kept |
|---|---|
| Huge pages and pre-touch only | 1,135 and 874 ms |
| Small young generation, Netty options, 12 rolls per tick instead of 32 | 995 and 594 ms |
| Plus less inlining | 1,018 and 646 ms |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, to compile the untaken branches (G1; Shenandoah) | 2,416 and 2,013 ms; 2,204 and 1,261 ms |

The last row was the expected fix and the worst result, though on another host and with ZGC in the generator. The limit on rolls
is now 16 per tick, so that rolls by age keep up. Not tried: running the failure paths during start-up, so that the compiler sees those branches.
Later measurements reversed the verdict on the trap limits, and added that warm-up: see [failover.md](failover.md).

## Early tenuring costs memory

In a 30-minute run with 1,200 rolls per second, the live heap stayed near 105 MiB, but the old generation reached 655 to 825 MiB between
its collections, and resident memory rose by 150 to 280 MiB. Early tenuring is the probable cause; no run without it was made.

## What remains

In a profile of the data loop at 300,000 records/s, sends took 24%, appends 19%, pushes 12%, follower writes 12%, receives 6%, closing log
frames 5% and acknowledgements 4%. The hottest Java lines are first accesses to per-range objects. One of them (2.6%) appeared to be the
read of the route's epoch for each acknowledgement, which is now a field of the range; its gain was not measured. The loop is 95% busy at
370,000 records/s and still saturates at twice that rate, because frames grow with the load. Sending pushes less often than
acknowledgements is the next thing to try.
