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
| Steal time is not the whole miss | In run 3, the client host lost about 2 cores for 8 minutes, and each broker 0.2 to 0.3 on average. One retention still had two minutes at 42 ms while the client host lost almost none. Over 99.8% of commits took under 16 ms. | None; not isolated |
| Disks fill unevenly | 80% and 92% within one site in run 1, and 80% and 94% in run 3 | None. Follower pairs rotate hourly, which cannot even out a retention of minutes. |

A definite error for a full disk was rejected: old clients would drop records at once during a shortage that retention ends within seconds. The code is retryable,
and only a producer that knows it stops early. Kafka has no such code, so its clients retry until their own timeout, and get the cause in the error message.

## Power loss

All runs used `bin/fault-suite` against brokers with files of 256 KiB and two data loops. None found a lost, repeated or wrong record.

| Hosts | Other load | Power losses | Result |
|---|---|---|---|
| Six of 1 vCPU | 200 new producers per second, for 20 minutes before | All brokers | The 264,000 producers' records were stored once, after waiting up to 63 s. **Five appends of the suite timed out after 60 s**, which ends it before its final read. |
| The same | None | All, three times; two at once | Passed, with 505,000 native and 147,000 Kafka appends |
| The same | 6 MB/s | All, twice; three pack files were incomplete | **Four appends timed out after 60 s.** The other load verified its 37,000 records. |
| Three of 4 vCPUs | 6 MB/s | All, twice | Passed. The longest stall of the other load was 6.8 s. |

Both failures were in the suite's busiest topic, whose segments have 2,406 bytes. In the second, its ranges stored about 50 records/s, against 125 in the run
that passed, so its producer's backlog did not drain. In the first, shards were still electing leaders 55 s after the restart. Hosts with enough CPU did not show either; the
saturated case was not examined further.
