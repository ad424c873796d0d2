# The load generator

## Problem

The headline figure is the highest verified rate with acknowledgement p99 ≤ 25 ms. The generator must offer over a
million records/s, check three reads of each, and not hide a stall.

All figures below are single runs on a 32-vCPU virtual machine that other builds shared, at load averages of 17 to 48.
They show that the tool works, and are not product results.

## Decisions

**Verification in constant memory.** A full history at 1 million records/s and 3 readers has 240 million events per
minute, so it was rejected without being built. Each reader instead keeps two numbers per producer and range: the next
sequence, and a sum of hashes of (sequence, offset). The producer keeps the same sum from its acknowledgements. For `main`
that is 1.4 MB per reader. A gap is legal if those sends failed, which the reader may learn first, so gaps are stored as
intervals and judged at the end. The cost: sums cannot be compared where a record with an unknown outcome was stored.

**A late reader in crash tests.** Tail readers have seen nearly every record before a crash, so they would pass even if a
restart lost old data. `CrashRecoveryTest` therefore adds a reader at offset 0 after the last restart.

**Sleeping, not spinning.** Each producer follows a Poisson schedule and sleeps at least 200 µs. The delay counts as
latency. Against an in-memory driver, with `main` and its three readers:

| Offered records/s | Achieved | Cores | Latency p50 | p99 |
|---|---|---|---|---|
| 1,000 | 1,030 | 0.08 | 0.14 ms | 2.3 ms |
| 1,000,000 | 999,282 | 4.0 | 0.63 ms | 31 ms |

The host was oversubscribed, so the p99 column mixes scheduling delay with collection pauses. With the real client the
process used 8.0 cores at 459,000 records/s, and already 6.9 at 88,000, which suggests that wake-ups cost more than
records. A million records/s through the real client is not demonstrated: the cluster saturated first.

**New random bytes for each value.** Slices of a shared pool overlap, which a codec with a large window could exploit.

**Segment sizes by the square root of traffic.** At 800,000 records/s, three replicas write 1.44 GB/s, so a 25 GB budget
is 17 s of data. Calculated for `main`, with active segments half full on average:

| Policy | Rolls/s | Active segments on disk |
|---|---|---|
| 1 MiB everywhere | 460; the hottest range about 10 | 11 GB |
| `segment.ms=10000` | 720, in bursts | up to 14 GB |
| 16 MiB x sqrt(relative traffic), at least 1 MiB (chosen) | about 190; the hottest range under 1 | 16 GB |

Five seconds of retention add 7 GB. Wrong guess: I ignored the time from a segment's expiry to the deletion of its files.
One run reached 15 GB in about 22 s at a mean of 340,000 records/s with no sign of slowing, and I stopped it there. In
another, use peaked at 11.3 GB after 5.7 million records, which is about all that was written. The budget is thus not
demonstrated.

**Search.** Trials end once 1.1% of their expected records are slow, which cut overloaded trials to 1 s. A shortened
search on `main` (6 brokers with 2 cores each; 8 s warm-up, 2 s trials, 10 s confirmation) saturated at 442,000 records/s
and sustained 88,449 with p99 18 ms. Noise dominated: p99 was 25 ms at 56,000 and 15 ms at 95,000. One noisy trial lowers
the upper bound for good, so the search needs an idle host.

**Closed-loop warm-up.** On cold JVMs at only 20,000 records/s, some appends waited 8 s, longer than the workloads'
retention. The warm-up limits the backlog to 20,000 records, so that it cannot build an unbounded queue.

## Start time of the command line

`consume --until-end` of five records, four runs each:

| Class data | Wall time | Creation |
|---|---|---|
| JDK default | 1.11 to 1.21 s | |
| Dynamic archive (chosen) | 0.66 to 0.82 s | 1 s, automatic |
| AOT cache | 0.66 to 0.76 s | 3.5 s, in a second JVM |

The script also verifies the archive's checksum, which this table excludes. Six concurrent first runs, a truncated archive
and an overwritten one all gave correct results.

ZGC was my first choice for the generator, to keep its pauses out of the latencies. With an initial heap of 3% of memory
it took 14 s to print the help, nearly all system time. The generator uses G1 with a 5 ms goal. The collectors were not
compared under load, for the generator or for the brokers.

## Input files

Of 45 rewritten workload and broker files, one was misread: an empty workload file ran the one-topic default. It is now
rejected.
