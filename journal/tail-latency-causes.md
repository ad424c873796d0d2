# What the slow runs of `teams` wait for

## Problem

On six brokers, `teams` had a p99 of 19, 55 and 114 ms at 180,000 records/s, and of 59 ms at 6,000 through Kafka's client. The target is 25 ms. The p99 of a cold start was longer than 0.3's.
The suspects were the compiler, the collector, the disk and the moves of balancing.

## Method

"Idle host" is six brokers of 2 cores on a 32-core EPYC virtual machine, at 870a319d. Three runs with default settings alternated with three that turned one suspect off.
Each second of the measurement recorded the p99, the device's writes, the commits above 16 ms, the brokers' GC pauses, the optimizing compiler's CPU time and the moves. The generator's pauses were not recorded.
"Busy host" is three brokers and the generator on 6 cores of such a machine, at load averages of 40 to 95.

## 180,000 records/s: the disk

Idle host, 10 s after a warm-up of 14 s. The second row also had compiler threads at nice 19.

| Variant | p99, ms | Device, MB/s | Commits above 16 ms |
|---|---|---|---|
| Default | 23, 46, 55 | 340 to 960 | 33, 337, 402 |
| Without sorting: `storage.background.bytes.per.second=0` | 13, 12, 18 | 340 to 410 | 5, 6, 5 |

The second default run, by second:

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 15 | 14 | 15 | 11 | 11 | **42** | **54** | **53** | **46** | **32** |
| Device, MB/s | 743 | 766 | 918 | 414 | 345 | 785 | 673 | 636 | 651 | 430 |
| Commits above 16 ms | 0 | 2 | 0 | 0 | 0 | **21** | **100** | **115** | **89** | **10** |
| GC pauses of all brokers, ms | 0 | 64 | 0 | 0 | 49 | 0 | 0 | 0 | 31 | 0 |
| Compiler, cores | 0.2 | 0.3 | 0.3 | 0.4 | 0.6 | 0.2 | 0.1 | 0.1 | 0.1 | 0.2 |
| Moves | 5 | 6 | 4 | 0 | 6 | 7 | 0 | 0 | 7 | 0 |

The collector and the compiler do not set the p99. The device first takes 900 MB/s with short commits, and about 20 s into the load only 590 to 700, which is the [known drop](bench-disk-use.md) after many new blocks.
The log and the sorting need about 690 MB/s on average, so **this rate is at the limit of this disk**. Without sorting the runs also wrote too little to reach the drop, so they do not show that the log alone would be unaffected by it.

Moves come second. Two default runs were still gathering in their first second, which then had a p99 of 38 ms.

Not built: sorting that yields earlier than at commits of 10 ms. A limit of 3 ms [fell behind](storage-layout.md) on a disk whose commits always take 4 to 5 ms, so the limit would have to follow the commit time without sorting.
It would only postpone the second write, and add a read to it.

## Kafka's client at 6,000 records/s: the moves

Idle host, 6 s after a warm-up of 12 s.

| Variant | Moves per second | p99, ms | Longest append, ms | Broker cores |
|---|---|---|---|---|
| Default | 27 to 48 | 33, 24, 31 | 203, 210, 236 | 6.2, 6.0, 6.6 |
| No gathering: `affinity.min.rate=1GiB` | 0 | 17, 14, 15 | 34, 54, 43 | 3.9, 3.8, 3.9 |

Each move makes each of the team's 8 producers [send one batch again](kafka-resend-backoff.md), which is up to 5% of the records. By calculation, the 6,000 scattered ranges have gathered after 150 s. No run measured the p99 after that.

| Option | Verdict |
|---|---|
| A third of the budget of moves | Not built. By calculation 1.7% of the records would still be sent again, for three times as long. |
| A budget that keeps them below 1% | Not built. Gathering would take a quarter of an hour at this rate, and it should end before the load rises. |

## The cold start

The p99 of the first 14 s is the backlog of the first 2 to 3 s, in which every range opens its first segment on cold code. The compilers then take a third of the brokers' CPU time.
The optimizing one compiles about 900 methods per broker, for 15 s. Busy host, the first 8 s at 45,000 records/s, in rotating order:

| Variant | p99, ms | Broker cores without the compilers, seconds 3 to 8 |
|---|---|---|
| 0.3 | 967, 1,049, 1,278 | 1.94, 1.97, 1.93 |
| 0.4 | 766, 926, 901 | 2.27, 2.34, 2.39 |
| Without gathering | 1,581, 1,581, 807 | 1.88, 1.98, 2.03 |
| With 0.3's generator | 758, 1,344, 1,155 | 2.22, 2.36, 2.33 |
| Less profiling while the compile queue is long: `Tier3DelayOn=1`, `Tier3DelayOff=0` | 827, 1,098, 1,384 | 2.28, 2.23, 2.32 |

An earlier series had the opposite order, 811, 856 and 836 ms for 0.3 against 864, 983 and 1,106, so this host cannot resolve the p99.
The CPU time is clear: on three brokers, 0.4 gathers a team from three leaders to one, and 0.3 does not. That is all of its extra CPU time. On six brokers both gather, so **the cause of the longer p99 there is not found**.

| Attempt | Result |
|---|---|
| Compiler threads at nice 19 instead of 8 | A p99 of 848, 803 and 1,114 ms against 950, 770 and 926 on the idle host. Rejected. |
| Less profiling, as above | Nothing. Rejected. |
| **Moves of similar rates start in the order of their shards**, and so share Raft rounds | During the gathering, the control loops take 0.63, 0.64 and 0.61 cores instead of 0.73, 0.70 and 0.73, and the Raft journals 0.17 to 0.18 instead of 0.19 to 0.20, for 4,100 moves against 3,850 in three alternating runs on the busy host. That is 4% of the brokers' CPU time. The p99 did not change. Kept. |

The rest of a move's 4 ms on the control loops is a flat profile of code that is not yet optimized.

## Wrong guesses

- That compilation or garbage collection explains the slow runs at 180,000 records/s.
- That the CPU time of Kafka's clients explains their p99 at 6,000 records/s. They use 12 to 14 cores with and without moves.
