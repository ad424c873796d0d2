# The cost of a record on a broker, and the tail latency at 30,000 records/s

## Problem

`teams` misses a p99 of 25 ms at 30,000 records/s per 4-vCPU broker. The one data loop was 50 to 70% busy, and its profile suggested cache misses.
Two results on one machine were also worse than those of release 0.1. The aim was to halve the loop's time per record. **That was not reached.**

## Method

Three brokers with 4 or 8 vCPUs and three client hosts with 6, in three sites 2 ms apart, with one team per broker. Each broker thus stores every record.
Runs took 12 to 20 s after a warm-up of 20 to 25 s. The same host's speed drifted by up to a factor of 2 between runs, and some lost 1 to 2 cores to the hypervisor.
Small effects were therefore measured **within one run**: a timer switched the variant on all brokers every 0.25 or 1 s, and each variant got the mean of its intervals.
Those patches are the commits from "Batch a fetch session's notifications between loops" to "Switch the data loop's CPU affinity within one run". "Remove the measurement patches of the data loop" removes them.

## Where the latency comes from

Milliseconds as p50 / p99, at 30,000 records/s per broker. Ranges cover the three brokers or clients. One run per column.

| Stage | Three readers | No readers | Three readers, data on tmpfs |
|---|---|---|---|
| A follower, from a frame's arrival to its acknowledgement | 2.4 to 6.8 / 12 to 54 | 2.2 to 5.0 / 8 to 26 | 2.0 to 6.5 / 10 to 74 |
| The leader, from an append to a follower's acknowledgement | 15 to 16 / 71 to 90 | 8.6 to 10 / 41 to 54 | 16 to 18 / 71 to 130 |
| The leader, from an append to its commit | 11 to 13 / 33 to 41 | 6.2 to 9.1 / 14 to 29 | 12 to 14 / 33 to 61 |
| The client | 20 to 24 / 64 to 68 | 13 to 15 / 41 to 43 | not read |

The disk is not the cause, and neither is sorting: without it, p50 was 16 to 19 ms. Most of a commit is spent between the hosts. TCP measured round trips of 4 to 8 ms under this load, and 1 ms
at best. The pushes are three fifths of the bytes that a broker sends, and share the hosts' tunnel with the replication. Without them, a commit takes half as long on the faster hosts.

## Where the loop's time goes

The loop's load is elastic, because frames grow. It ran for 0.42 to 0.50 of the time at 10,000 records/s, 0.55 to 0.70 at 30,000, and 0.59 to 0.73 at 69,000. So "60% busy" does not predict the peak,
and most of the time at 30,000 is spent per frame: system calls take 26% of the samples, and interrupts about 12%.

It also waited for a CPU for 0.2 to 0.3 of the time, while 1.5 of 4 cores were idle. A scheduler trace showed 2,400 preemptions per second, mostly by the tunnel's threads, which each send wakes and which have a
higher priority. The loop used all four CPUs about equally. With 8 vCPUs, that wait is below 0.1.

| Attempt | Loop CPU | Acknowledgement latency | Verdict |
|---|---|---|---|
| A young generation of 256 MiB | not distinguishable | Pauses every 11 s instead of every 3 s, of 5 to 10 ms on the same host either way. The first few after a start take 15 to 40 ms. | **Kept** |
| Prefetch of each frame's objects, level by level, for followers, leaders and acknowledgements | 2% less, within one run | not measured | Removed. It needs a second parser per frame. |
| The JVM's default inlining; its default trap limits; both | 0 to 7% less, within the drift | not distinguishable | Unchanged: [failover](failover.md) needs those options |
| ZGC | 0.62 to 0.66 against 0.63 to 0.68 | no young pauses; not distinguishable | G1 stays, since heap budgets assume compressed references |
| The loop stays on its current CPU for a second; or on one fixed CPU | 2 to 6% less; 6 to 14% less, within one run | p50 13.9 to 13.0 and 12.8; p99 47 to 43 and 42 | Removed. A small gain, and unsafe where processes share cores. |
| Nice -15 for the loop and the log writer | equal, as is the wait | equal | The priority probably counts only within the broker's scheduling group. |
| Commits 0.5 ms apart; follower frames at 0.1 ms; pushes at 0.2 ms; all three | up to 10% more | p50 changes by at most 1 ms, at 20,000 and at 30,000. Faster pushes cut p99 from 47 to 40 at 30,000, and not at 20,000. | Defaults unchanged |
| Pushes spread over their round, or three times slower | equal | equal | Removed |

The young generation had not followed the machine. `seglog server` set only its maximum, and the heap shrank to 150 MB on any host, which left 72 MB. The heap now starts at 3% of the memory and does not shrink.

## Loops and cores

Closed-loop peaks in thousand records/s per broker, one figure per run.

| vCPUs | 1 loop | 2 loops | 4 loops |
|---|---|---|---|
| 4 | 50, 46, 69 (default) | 78, 70 | |
| 8 | 53 | 65 (default); 73 without readers | 60, 66 |

Two loops on 4 vCPUs cost 0.2 to 0.3 cores. They changed no latency at 30,000 records/s, and at 10,000 they raised p50 from 9.8 to 12.0 ms and p99 from 24 to 28 ms. The default stays at one loop per four cores.

With 8 vCPUs, the two loops were half idle at the peak, four cores were idle, and four loops gained nothing. The limit there is outside the broker's threads, and is probably the tunnel: the brokers then
send 195 MB/s each on average, and one run in which a team's readers fell behind did not finish. **1.7 times the 4-vCPU peak is not shown.**

At fixed rates, with default settings. The two sizes ran on different hosts, and each figure is the highest of the three clients.

| vCPUs | Records/s per broker | p50 | p99 | Highest steal time of a broker, in cores |
|---|---|---|---|---|
| 4 | 10,000 | 10 | 25 | 0.2 |
| 4 | 20,000 | 20 | 140 | 0.5 |
| 4 | 30,000 | 23 | 67 | 0.5 |
| 8 | 20,000 | 10 | 17 | 0.2 |
| 8 | 30,000, three runs | 11; 15; 18 | 76; 35; 1,884 | 0.2; 1.1; 2.1 |
| 8 | 40,000; 45,000 | 16; 18 | 696; 983 | 0.4; 1.3 |

So 8 vCPUs met 25 ms at twice the rate of 4, in one run of 15 s each. At 40,000, one broker paused its producers 2,100 times for unacknowledged bytes, while its loops were half idle and 99.9% of all commits took under 16 ms.
That leaves its links as the limit. The spike in the first run at 30,000 is unexplained.

## The two regressions on one machine

These runs had three 2-core brokers, half of the topics and the generator on one 8-vCPU host.

**`few-topics`: sorting.** Both releases run one loop on two cores, so the first guess was wrong. Sorting every log file from the cache copies and writes each byte again, here just before its deletion.

| Build | Broker µs per record, three runs or two |
|---|---|
| Release 0.1 | 6.0, 4.8, 5.1 |
| Sorting everything | 11.1, 11.1, 10.8 |
| Sorting off | 5.5, 6.1 |
| **Files with large chunks of few segments are skipped** | 5.6, 5.0, 5.9 |

The generator limited the rate in these runs, so the peak itself was not measured again. The cost: such files are sorted later from the disk, which takes a read, and only with spare bandwidth.

**Kafka's client on `many-topics`: the warm-up was too short.** The data loops used the same 1.0 cores in both releases. The tail cache is larger now, and a worker was still touching its new pages (0.3 cores). The compiler took 0.15 more.

| Warm-up | Release 0.1: cores; p50; p99 | Current |
|---|---|---|
| 22 s, six pairs on three hosts | 1.4 to 2.0; 8 to 25; 25 to 86 ms | 1.7 to 2.5; 7 to 22; 28 to 90 ms |
| 60 s, four pairs on two hosts | 1.56 to 1.61; 12 to 19; 36 to 55 ms | 1.68 to 1.76; 8 to 15; 27 to 49 ms |

A wrong guess: that producers with one request in flight need paced responses. Pacing them changed the brokers' CPU by less than 5%.

**`main` at half the CPU is missed.** At 75,000 records/s on three brokers, the loops take 1.7 cores, the log writers 0.5 and sorting 0.3, against 3.0 in all for release 0.1. Sends are a quarter of the loop.
Frame intervals of 1 ms and commit intervals of 3 ms saved nothing measurable, and neither did a start without the failover warm-up.

## Kafka's protocol and several loops

A hash of the range selects its loop, and stored data depends on that hash. A request therefore has batches for every loop, and there is no loop to which a connection could move.
The crossing itself is cheap. A second loop raises the loops' CPU by 34% with Kafka's client, and by about 30% with the native one, which never crosses: the cost is the second set of links and commits.
Sending a fetch session's notifications in one task per iteration gave 1.38 against 1.40 cores, and was removed.

| `teams` at 20,000 records/s per broker, one run each | Loop CPU, native client | Loop CPU, Kafka's client |
|---|---|---|
| 4 vCPUs, one loop | 0.51 to 0.58 | 0.59 to 0.70 |
| 8 vCPUs, two loops | 0.88 to 0.99 | 1.11 to 1.12 |

Kafka's protocol thus costs about a fifth more, with or without crossing.
