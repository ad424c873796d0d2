# The append, replicate and push path

## Problem

At commit `9da1021`, `main` at 500,000 records/s had an acknowledgement p50 of 57 ms and a p99 of 330 ms, while the brokers used only 7.5
of their 12 cores. Three causes were separate: deletion of files blocked the disk ([storage-layout.md](storage-layout.md)), 1,200 rolls per
second cost 2.2 cores ([failover.md](failover.md)), and the one data loop of each broker had no spare time. This file covers the third.

## Method

Six brokers with 2 cores each and 10 to 16 generator cores, on a virtual machine whose other cores ran builds. The host withheld 0 to 5
vCPUs, which by itself moved the p99 by a factor of 3. Latencies below are therefore **single runs of 6 to 8 s**, and most gains are given
as shares of a CPU profile (async-profiler, kernel frames included), which the host disturbs less.

## Where the time went

The loop waits for memory. About 1 GB/s of copies pass through a core's 1 MB L2 cache, so the state of a range is gone from it by the
range's next record. A count of the objects on the path gave about 70 cache misses per record, 21 of them in the three pushes.

| Part of the data loop | Before, at 400,000/s | After the first four changes, at 500,000/s |
|---|---|---|
| Appends as leader | 21% | 18% |
| Writes as follower | 18% | 16% |
| Building pushes | 22% | 10% |
| Checksums (part of the first two rows) | 3.9% | about 2% |
| Sending | 17% | 25% |

The share of sending rises whenever other work shrinks: iterations get shorter, and each ends with one system call per connection.

## Changes that were kept

| Change | Gain | Cost |
|---|---|---|
| Push at the commit, instead of in a later task per connection. A read hint replaces the backward search of the tail cache. | Building pushes fell from 22% to 10% of the loop; the search from 7.6% to 1.6%. | A hot range gets one push entry (9 B) per batch. |
| Keep the start offset and the producer table's index mask in fields | The 1.1% for the start offset is gone. The mask's gain is within the noise. | Two copied values |
| Deliver a frame in the receive buffer, without a slice | A slice allocated two `ByteBuffer` objects per checksum. Checksums fell from 3.9% to about 2%. | A handler must not retain a frame. |
| Send pushes at most every 2 ms | Bounds the sends to consumers, and lets acknowledgements go first. Not measured alone. | On a busy broker, end-to-end p99 is 1.3 ms above acknowledgement p99, instead of 0.8 ms. |
| Flush a connection at 64 KiB, and read at most 1 MiB from it per iteration | Unflushed pushes counted toward the 1 MiB write limit, while one producer could deliver 4 MiB, so readers fell behind under overload. Not measured alone. | None seen |
| The producer encodes a record once, on the sending thread, and builds batches directly in the frame. The sending thread also applies the releases of buffer space. | One copy and five objects fewer per record. Before, both threads wrote the same map entries: 37% of the sending thread and 8% of the event loop. Both threads together went from 12.7 µs per record at 400,000/s to 10.4 µs at 500,000/s. | A retry compresses its batch again. |
| A consumer skips its route check while all ranges of the topic advance, and spreads the other checks over the second | A trace of every 32nd record showed waits of 28 to 46 ms on all brokers at the same point of each second, when 1,400 lookups arrived. | None |
| Lower priority for the compilers and the control loop | Median p99 per second of consecutive phases of one run: 105 ms without, 57 ms with, 82 ms without again. That run used nice 15 and 5; the JVM options give 8 and 4. | On an oversubscribed host, other processes also take CPU from these threads. |

## Rejected

| Attempt | Result |
|---|---|
| Two data loops on two cores | p99 59 ms on 10.4 cores, against 54 ms on 8.1 (with more steal time in the first run). The loops wait for each other's log writers. |
| Software prefetch: a first pass over each frame that touches the range, segment and producer entry of every batch | Switched on and off every 67 ms within one run, mean of 12 samples: follower 956 to 852 ns per batch, leader 2,165 to 2,005 ns, acknowledgement 928 to 839 ns. That is 9% for a second parser of each frame and a prefetch method in five classes. The profile had suggested 40%. TLB misses under nested paging, which overlap poorly, are the probable reason. It was a measurement patch, and was not committed. |
| Shenandoah | Pauses of 0.1 ms, but its barriers make compilation so slow that a cold cluster averaged 151,000 records/s in its first 20 s, against 271,000 in the first 15 s with G1. |
| A 0.1 ms scheduler slice for the log writers (`sched_setattr`) | Their run-queue wait fell by a quarter. The p99 did not change. |
| Reno instead of the host's BBR, because of 50 loss probes per second | No difference in the 5 s before that run hit the host's disk limit |
| Measuring on an 8-core machine, with three one-core brokers on tmpfs | Page faults of tmpfs took half of the brokers' CPU, so the result said nothing about the loop. |
| The data loop pinned to one core, and all other threads to the second | At 450,000/s, alternating within one run: p99 15.4 and 16.0 ms, against 25.0 and 20.9 ms. It is wrong as a default wherever processes share cores, and it halves the CPU for compilation and for the control loop during a failover. |
| `SCHED_IDLE` for the compiler threads | 21.1 and 19.3 ms in the same run |
| Tenuring without a survivor space | Median young pause of 5.7 ms instead of 6.5 ms, and more mixed collections |
