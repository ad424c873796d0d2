# Sorting that shares a slow device with the log

## Problem

Six brokers of 2 cores on one disk had a p99 of 28 to 35 ms on `teams` at 120,000 records/s for 180 s. The goal was 25 ms at 90% of the disk's rate, which a probe had put at 153,000.
**That goal is missed.** 120,000 records/s now hold on a host that withholds no CPU time, and 138,000 do not.

## Method

Each series ran on a fresh 32-vCPU EPYC virtual machine with one ext4 disk, and each run on a new cluster after a warm-up of 20 s. Every record was verified, with no failed append and no violation.
"Steal" is the mean number of cores that the host withheld. Hosts differ, so only runs of one series compare. Latencies are those of acknowledgements, in ms.
A temporary patch recorded disk calls above 3 ms, and attributed each slow append to the event that overlapped it longest.

## The device

One thread alternated synced overwrites of a log with writes of new blocks, at 265 MB/s each, for 88 s:

| Size of all logs | Intervals of 4 s below 250 MB/s each | Both rates together in those |
|---|---|---|
| 3,600 MiB, like six stores | 12 of 22 | 376 to 496 MB/s |
| 900 MiB | 1 of 22 | 494 MB/s |

So the device has **slow episodes** at about 430 MB/s, which start after about 8 GB of distinct blocks. They last longer if more blocks are overwritten. Write-back in the host would explain that, but is a guess.
In an episode, single writes of any size also stall the whole device for 32 to 35 ms, often several in a row. Those set the p99.9.

## Options

Single runs of 100 to 110 s. The rate is that of a pass, as a multiple of the append rate. *Yielding* slows a pass to 8 MiB/s while commits exceed 3 ms and the cache has slack.

| Series and records/s | Rate | Writes, KiB | Other change | p99 | p99.9 | Steal |
|---|---|---|---|---|---|---|
| A, 138,000 | 2, as in 0.4 | 512 | | 61 | 120 | 2.0 |
| | 1.12 | 512 | | 37 | 131 | 0 |
| | 1.12 | 512 | Pack files of 64 MiB | 31 | 112 | 0 |
| B, 138,000 | 1.25 | 512 | | 43 | 84 | 0 |
| | 1.25 | 512 | Yielding | 55 | 75 | 0.4 |
| | 1.5 | 512 | Yielding, and idling from commits of 5 ms, which fell behind | 36 | 157 | 0 |
| C, 120,000 | 2, as in 0.4 | 512 | | 44 | 60 | 0.4 |
| | 1.12 | 512 | | 22 | 76 | 0 |
| | 1.25 | 512 | Yielding | 28 | 97 | 0.4 |
| | 1.25 | 128 | Yielding | 18 | 39 | 0 |
| D, 120,000 | **1.25** | **128, growing** | | **23** | 111 | 0.1 |
| | 1.25 | 128, growing | Yielding | 125 | 234 | 0 |

A further series at 130,000, with writes of 64 KiB among its variants, lost 2 to 14 cores to its host, and had 33 to 277 ms in all of them.

- **An even rate** halves the p99 by itself. At twice the append rate, all brokers sorted at the same time, and the device's load alternated between one and three times the log's.
- **Small writes** took it from 28 to 18. A pass has one write in flight, so a slow device delays it without any rule.
- **Yielding** lowered the p99 in none of three comparisons. It spends the cache's slack early, and delays the recycling of log files. 125c399b has it, and 47ac4036 removes it. The 125 ms were mostly the device's stalls, which may be chance.
- **Writes of a fixed 128 KiB** would limit a fast store, or a slow disk, to one per round trip. The first rule let them grow only once the slack was used up, and fell behind in `SortingTest` on a disk with writes of 6 ms. They now also grow with the shortest step of the pass.

| Not built | Reason |
|---|---|
| Smaller pack files by default | They quarter a cold read's extents, which [only just meet](storage-layout.md#what-each-change-gains) their target, and still missed 25 ms |
| Writing hot ranges once | By calculation, the hottest range has 0.6 records per commit, so no commit has a chunk that is worth leaving unsorted |
| Less padding and fewer headers | They are 6% of the 3.83 KB per record |

## Result

0.4 (b9070b97) and 9d9939fa alternated at 120,000 records/s for 180 s. The latter also has other changes since 0.4.

| | 0.4 | New |
|---|---|---|
| Steal | 3.4; 0.0; 2.0 | 1.0; 0.0; 0.8 |
| p50 | 8.8; 5.0; 8.0 | 6.3; 5.2; 5.7 |
| p99 | 144; **39**; 59 | 52; **20.5**; 32 |
| p99.9 | 297; 68; 144 | 112; 75; 67 |
| Seconds with a p99 above 25 | 90; 38; 82 | 45; 8; 24 |
| Broker cores | 4.5; 3.4; 3.8 | 4.0; 3.6; 3.9 |
| Pack files at the end; log files | 167, 168, 162; 48, 30, 48 | 162 in each; 48, 54, 54 |

Only the second pair is a fair comparison, since 0.4 had more steal in the others. The backlog did not grow. One run at 138,000, with a steal of 2.4, had 496 ms and fell behind.
`dev/probe-disk` on that host took all of its 690 MB/s on average, or 179,000 records/s. It fell to 463 to 555 MB/s for 7 of 20 intervals, and its log writes had a p99 of 13 ms and a maximum of 207.

Costs: the sorting and maintenance threads take 0.40 cores instead of 0.29, and padding adds 0.4% to the written bytes. Pack files have four times as many frames. **Cold reads were not timed again.**

### Where the time goes

| The second pair | 0.4 | New | Limit, or how it is counted |
|---|---|---|---|
| p50; p99 | 5.0; 39 | 5.2; 20.5 | 1.6: the linger, the generator's pacing and one write |
| Mean at the leader; mean commit | 3.4; 0.93 | 3.4; 1.03 | The probe's median log write takes 0.6 |
| Disk, MB/s; busy | 462; 71% | 464; 78% | About 430 in an episode |
| Computing | 12% | 13% | Of 12 cores: the data loops' user time, control loops, compilers and GC |
| Sending | 10% | 10% | The data loops' system time |
| Disk threads | 6% | 7% | Log, sorting and maintenance |
| Waiting | 72% | 70% | The remainder |
| The slowest 1% wait for log writes | 100% | 97% | Series C and D. A sorting write was slow beside 100% and 88% of those. |

### What stands in the way

138,000 records/s need 530 MB/s. An episode of 20 to 35 s is thus 2 to 3.5 GB short, and the six caches have about 1.1 GB of slack. Either commits queue or sorting falls behind, whatever the probe's average is.
The remaining lever is a smaller log, and so smaller pack files, with cold reads that overlap their requests across files.

## Against release 0.3

**180,000 records/s** overload the device in both. One run of 60 s each had a p99 of 100 ms for 0.3 and 121 now, and a p50 of 7 and 14. That is not shown to be fixed.

**The p50 is higher because of the [rounds](load-pacing.md).** At 60,000 records/s, in single phases of 6 s:

| Build | p50 | Broker cores |
|---|---|---|
| 0.3 | 3.5 | 4.2 |
| `network.round.limit=800us` | 3.7 | 4.1 |
| The default of 1.5 ms | 4.7 | 3.4 |

The default stays: it trades 1 ms for a fifth of the CPU time.

**`few-topics` with Kafka's client** at 200,000 records/s took more cores only with `max.in.flight.requests.per.connection=1`, which `bin/compare` sets. With the client's defaults, 0.3 took 4.7 and the code before this change 4.6.
Requests that never overlap counted as those of a synchronous sender, which turned all pacing off. A request with several batches now counts as deferrable. Each row is one pair of runs on one host, with p50; p99; cores:

| Change | Compared with | That | With the change |
|---|---|---|---|
| None | 0.3 | 4.4; 10.2; 4.9 | 3.5; 10.4; 6.6 |
| Such a request counts as an overlap, for the next 128 too | 0.3 | 4.5; 10.6; 5.1 | 7.1; 12.7; 3.6 |
| The same on `teams` at 6,000 records/s | No change | 3.9; 22.5; 5.3 | 6.4; 28.3; 4.5 |
| **It counts for itself only**, at a steal of 3 to 6 | 0.3 | 10.1; 23.2; 4.7 | 9.9; 20.6; 4.1 |
| The same, at a steal of 0.5 and 0 | 0.4 | 4.9; 16.8; 6.0 | 7.7; 14.4; 4.0 |
| The same on `teams` at 6,000, at a steal of 2.0 and 0.6 | 0.4 | 6.0; 22.7; 5.9 | 5.3; 28.9; 6.0 |

It saves a third of the CPU time, and **costs about 3 ms of p50.** The last row misses 25 ms. Its p50 and cores show no pacing, and 0.4 has had 20 to 33 ms there, but one run does not rule out a regression.

## Wrong guesses

- That discards or reads cause the long stalls. In most runs, none or one of the device's pauses above 18 ms ended with either.
- That suspending the sorting, which had given 16 ms in one run, only needed a bound on the backlog.
