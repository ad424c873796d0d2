# Full disks for half an hour

## Problem

The first 30-minute run on separate hosts failed: 23% of its appends timed out, and resident memory grew by 13%. Its disks had 8 GiB, so the reserve
stopped new segments at 74%. It was unknown whether that was the only cause.

## Runs

Six brokers on 4-vCPU virtual machines in three sites, 2 ms apart. Each data directory is a 32 GiB ext4 image on a loop device, of which a preallocated file
takes what the run cannot fill. The loop device doubles the time of a synced write, to about 0.7 ms.

| Run | Load | Failed appends | Acknowledgement p99 | Memory | Writes per byte |
|---|---|---|---|---|---|
| 1, stopped after 19 minutes | 36,000 records/s of 530 B, 160 clients | 0 | 28 to 33 ms in the median second; 100 to 400 ms beside the catch-up reader | Up to +10% in 5 minutes | 2.09 to 2.12 |
| 2, 12 minutes | 18,000 records/s of 2,000 B, 24 clients; the catch-up reader on another host | 0 | 37 to 41 ms | +2% | 2.097 |
| 3, 30 minutes | The same, with 10 GB per broker | 0 | 24.5, 25.2 and 29.8 ms for the three retentions; 44 ms for the archive of the first 10 minutes | +0.4 to 2.5% | 2.065 |

The load was changed after run 1 on purpose: it has 1.7 times the bytes and fewer packets, because these hosts spend more than a core on their virtual network.
Short probes without catch-up or repair had a p99 of 20 to 22 ms at 24,000 records/s with the clients of run 1, and 14 to 16 ms with the load of run 2.

## Findings

| Finding | Evidence | Change |
|---|---|---|
| The timeouts came from the small disks | None in any run with room above the reserve | A full cluster now answers `DISK_FULL`, and the native producer gives up after 2 s |
| Memory grew without a leak | The JVM accounted for 1,416 MB throughout, while glibc held 254 MB of free blocks. Read workers end when idle, and their successors get other arenas. | `seglog server` sets `MALLOC_ARENA_MAX=2`, as the local launcher already did. Growth fell from up to 10% to 2%. |
| The catch-up reader delayed the producers on its own host | Pausing it lowered the worst second's p99 from 136 to 52 ms, while over 99% of commits took under 16 ms either way | `CATCH_UP_COMMAND` |
| Latency follows steal time | In run 2, p99 per second was 13 to 21 ms while the client host lost under 0.35 cores, apart from the start, and 35 to 50 ms while it lost 1.6 to 2.8 | None |
| Steal time is not the whole miss | In run 3, the client host lost about 2 cores for 8 minutes, and each broker 0.2 to 0.3 on average. One retention still had two minutes at 42 ms while the client host lost almost none. Over 99.8% of commits took under 16 ms. | None; see the fourth run |
| Disks fill unevenly | 80% and 92% within one site in run 1, and 80% and 94% in run 3 | None. Follower pairs rotate hourly, which cannot even out a retention of minutes. |

A definite error for a full disk was rejected: old clients would drop records at once during a shortage that retention ends within seconds. The code is retryable,
and only a producer that knows it stops early. Kafka has no such code, so its clients retry until their own timeout, and get the cause in the error message.

## The fourth run, with steal time per second

Run 3 was repeated on `b4852bd3`, on the eight of ten hosts that were chosen by 6 s of steal time. That choice did not help: a host that lost 0.06 cores then lost over 1.1 for
most of minutes 8 to 24. The brokers lost 0 to 0.75 cores on average, and only 63 of 1,799 seconds had no host above 0.2. The p99 was 31 to 38 ms, and everything else passed.
[capacity.md](../docs/operating/capacity.md#endurance-test) has the table by phase.

| Highest steal time of a host | Seconds | Median p99 | Samples above 25 ms |
|---|---|---|---|
| Up to 0.2 cores | 63 | 16.8 ms | 6% |
| 0.2 to 0.5 | 302 | 17.2 ms | 5% |
| 0.5 to 1 | 573 | 21.8 ms | 29% |
| More | 861 | 26.4 ms | 57% |

This is a correlation, and a busier host can also lose more. No second of the repair was quiet; it ran at about 22 MB/s to each of two destinations.

An earlier fill of three such hosts at 82 MB/s had 1,858 failed appends, and its output is lost. It did not recur: 140,000 records/s of 530 B and 40,000 of 2,000 B ran for 35 s each
without a failure, at a p99 of 20 and 23 ms and with little steal time. `seglog bench` counts an append as failed after 10 s, or when its producer's buffer stays full, so a slow host could explain it.

## Power loss

All runs used `bin/fault-suite` against brokers with files of 256 KiB and two data loops. None found a lost, repeated or wrong record.

| Hosts | Other load | Power losses | Result |
|---|---|---|---|
| Six of 1 vCPU | 200 new producers per second, for 20 minutes before | All brokers | The 264,000 producers' records were stored once, after waiting up to 63 s. **Five appends of the suite timed out after 60 s**, which ends it before its final read. |
| The same | None | All, three times; two at once | Passed, with 505,000 native and 147,000 Kafka appends |
| The same | 6 MB/s | All, twice; three pack files were incomplete | **Four appends timed out after 60 s.** The other load verified its 37,000 records. |
| Three of 4 vCPUs | 6 MB/s | All, twice | Passed. The longest stall of the other load was 6.8 s. |

Both failures were in the suite's busiest topic, whose segments have 2,406 bytes. In the second, its ranges stored about 50 records/s, against 125 in the run
that passed, so its producer's backlog did not drain. In the first, shards were still electing leaders 55 s after the restart. Hosts with enough CPU did not show either.

### Why the busiest topic fell behind

Recovery was the first guess, and was wrong: **the same timeout occurs without any fault.** A temporary trace in the producer showed that one producer of seed 1 has `batchBytes=105`, so each batch has one record.
With five batches in flight, its rate was five per round trip in nearly every sample, and it offers about 62 records/s per range. Above 80 ms its backlog grows until records expire.
The hosts had no idle time: the broker got about half of the core, 15 to 20% was stolen, and the virtual network and the kernel took the rest. A local profile of a broker had no dominant method.

Two things made the round trip longer than necessary.

| Cause | Evidence | Change |
|---|---|---|
| Rolls of tiny segments | The range's round trip was 130 to 200 ms while other topics had a median of 20. It had 119 segments in 50 s, of which two exceeded 30 KB. Enlargement required half of the time in rolls, and ended with the next roll by age. | A fifth of the time suffices, and enlargement lasts while the load would need it. The same range then had 29 segments in 90 s. |
| Compilers at a low priority | The first-tier compiler still had a queue after 70 s of load. From 30 s on, the other load's sampled p99 was 7 to 17 s for a time in two runs, and at most 1 s in one run with normal priorities. | `seglog server` keeps normal priorities on one core. |

All runs below had six 1-vCPU hosts, the suite with seed 1, and 200 records/s of 30 KB unless noted. Each is one run, and none found a lost, repeated or wrong record.

| Build | Fault | Result |
|---|---|---|
| Before, just started | None | **Appends timed out** |
| Before, after 100 s of running | None | A backlog of up to 2,000 batches |
| After, just started | None | **Appends timed out** |
| After, after 200 s of running | None for 50 s, then a power loss | No backlog before it. Afterward **a search by time timed out**, which was not traced. |
| After, restarted with `-XX:TieredStopAtLevel=1` | Power loss | Passed |
| The same again | Power loss | **One append timed out**, so that option is no remedy, and was not adopted |
| After, with `--workloads 3`, which draws other producers | Power loss | Passed |
| After, without the 30 KB records | Power loss | Passed |

So the changes help, but this load exceeds what these hosts carry with a cold JVM, with or without a fault.

### Producer churn across repeated power losses

The churn probe ran beside the last five runs, and failed. Its range reached 150,000 producers after 12.5 minutes and three power losses, although the first ones had been idle for more than 10.
The cluster then stored nothing for over 30 s, with idle hosts and no election. The probe's waiting producers, each with its own connections, exhausted its descriptors; it stored 220,000 of 276,000 records.

The refusal counter was not sampled then, so the cause is inferred from the code. A snapshot stores idle times relative to its creation, and a recovery restores them as if no time had passed since, and treats scanned
producers as new. Each restart of all replicas thus loses the age of the active segment (up to 82 s here) and the outage, of a margin of 150 s. That errs on the safe side of G2. It is not fixed: a fix needs a lower
bound on the time since the seal that one wrong clock cannot raise, such as the shard's.
