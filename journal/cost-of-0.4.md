# The first comparisons of 0.4 with 0.3

The link, the pacing and the store were each measured on a busy host. These runs measure them together, on an idle 32-core AMD EPYC machine, alternating with `2d039fad` three times.
No run had a failed append or a violation. Phases last 8 s, and CPU time includes the compilers.

## Three brokers on four cores

`teams` with 3 teams. The launcher gives each broker one core. A cold 6 s at 300,000 records/s is followed by three phases at 60,000, one at 300,000 and one at 60,000. The rows for 60,000 are the third phase.
The Kafka producers of `dev/producer-benchmark` ran afterwards; the figure is their third round.

| Figure | 0.3 | `d9ab1ddf`, rounds of up to 8 ms | `0380fe04`, rounds of up to 1.5 ms |
|---|---|---|---|
| 60,000/s: broker cores | 2.57, 2.46, 2.54 | 1.26, 1.74, 2.20 | 1.97, 1.86, 2.02 |
| Acknowledgement p50, ms | 6.1, 5.8, 5.9 | 15.9, 20.2, 23.6 | 5.6, 5.4, 5.6 |
| Acknowledgement p99, ms | 11.8, 12.3, 11.1 | 27.5, 34.6, 44.3 | 9.8, 9.3, 10.8 |
| End-to-end p50, ms | 21.5, 21.1, 21.2 | 19.2, 24.3, 29.7 | 12.6, 12.0, 12.8 |
| The first phase's acknowledgement p99, ms | 36, 14, 19 | 43, 38, 171 | 35, 34, 33 |
| 300,000/s: broker cores | 3.63, 2.82, 3.04 | 3.33, 3.25, 3.27 | 3.62, 3.57, 3.61 |
| Acknowledgement p99, ms | 721, 537, 725 | 111, 1,589, 1,696 | 54, 42, 45 |
| Cold start, thousand records/s | 98, 177, 198 | 177, 202, 107 | 177, 171, 188 |
| 1 synchronous producer, p50 in ms | 4.10, 4.08, 4.08 | 0.63, 1.20, 0.75 | 0.70, 0.63, 0.67 |
| 8 of them, records/s | 1,953, 1,955, 1,978 | 6,644, 3,613, 3,202 | 6,517, 6,681, 6,442 |
| 8 threads on one producer, records/s | 2,668, 2,630, 2,612 | 1,753, 1,105, 1,537 | 7,878, 8,337, 8,889 |

The middle column is from an earlier series, whose third run had steal time. 0.3 had the same figures there, except at 300,000: 3.50 to 3.69 cores, and a p99 of 55 to 549 ms.
0.3's synchronous producer has about 1 ms on brokers with more cores, so its row overstates the usual gain.

## Six brokers of two cores

`teams` with 6 teams at 120,000 records/s. A rack is killed halfway through the phase.

| Figure | 0.3 | `0380fe04` |
|---|---|---|
| Broker cores | 5.29, 5.71, 5.33 | 4.60, 4.47, 4.50 |
| Acknowledgement p50, ms | 4.6, 4.9, 4.6 | 5.9, 5.8, 5.8 |
| Longest stall, ms | 455, 432, 436 | 373, 305, 358 |
| p99 of the cold 20 s, ms | 442, 485, 432 | 647, 688, 506 |

## Decision

Rounds of 8 ms reached half of 0.3's CPU time in the best run, and broke the limit of 25 ms on the p99 in all three. That limit defines the sustained rate, so the shorter rounds stay.
**Half of 0.3's CPU time is missed:** it is 0.77 of it at 60,000 records/s, and no less at 300,000. The warm-up has a longer p99 than in 0.3.

The wrong guess was that the pacing's own runs were representative. They had an acknowledgement p50 of 6.4 ms, but did not use the brokers of one core that the launcher starts here.

## Six teams at 180,000 and 60,000 records/s

Six teams ran with `seglog bench --brokers 6 --cores-per-broker 2 --workload teams --topic-prefix t --warmup 14s --duration 10s --rate 180000,60000`, three times, alternating with release 0.3. Steal time was up to 1.9 cores in 0.3's first run, and up to 0.9 otherwise.

| Records/s | Figure | 0.4 | 0.3 | Target |
|---|---|---|---|---|
| 180,000 | Broker cores | 5.7; 4.6; 4.5 | 6.8; 6.4; 5.8 | Half: **missed**, 72% |
| | p50, ms | 5.9; 6.9; 7.7 | 10.2; 7.8; 17.0 | |
| | p99, ms | 19; 55; 114 | 31; 54; 191 | 25: **missed** in two runs |
| 60,000 | Broker cores | 3.2; 2.8; 2.9 | 4.5; 3.9; 4.0 | Half: **missed**, 73% |
| | p50, ms | 4.7; 6.3; 9.5 | 4.0; 5.6; 4.0 | |
| | p99, ms | 7; 28; 101 | 55; 35; 11 | |
| 180,000, the first 14 s | p99, ms | 885; 881; 791 | 852; 700; 635 | |

## Kafka's Java client

These figures are of 0.4 and 0.3, from three alternating runs on the same type of machine with `--set warmup=false`. The first row has six brokers of 2 cores, and the others three of 4 cores with 4 GiB each.

```sh
bin/seglog bench --brokers 6 --cores-per-broker 2 --workload few-topics --kafka --saturate --warmup 5s --duration 60s
fio --name=bulk --size=3g --numjobs=6 --bs=4m --rw=write --direct=1 --sync=dsync --time_based --runtime=20 --group_reporting
dev/bulk-benchmark --broker-pids "$PIDS" --topic large --produce-mb 1500
dev/bulk-benchmark --broker-pids "$PIDS" --topic recent --produce-mb 350 --reads 14  # The last three reads count.
dev/bulk-benchmark --broker-pids "$PIDS" --topic large --reads 3
```

| Figure | 0.4 | 0.3 | Target |
|---|---|---|---|
| `few-topics`, saturated for 60 s, thousand records/s | 567, 551, 538 | 604, 603, 559 | |
| The device's MB/s then; that of `fio` | 892, 867, 849; 1,196, 1,089, 1,045 | 951, 948, 891 | 90% of `fio`: **missed**, 75 to 81% |
| Disk writes per value byte and replica, default batches of 16 KiB | 1.02 | 1.02, and a second write later | 1.05: met |
| Brokers' CPU for a catch-up read from memory, ns per byte | 0.64 (0.50 to 0.68) | 2.1 (1.8 to 2.8), while it sorts | 0.4: **missed** |
| The same from the disk | 1.5 (1.1 to 2.2) | 2.7 (2.4 to 4.2), while it sorts | 0.7: **missed** |

The next figures are from **one run** of 0.4, with phases of 2 to 7 s. The other runs of that series, and all of 0.3, lost 4 to 15 cores to the hypervisor.

| Run | Result | Target |
|---|---|---|
| `teams` at 6,000; 60,000 records/s | p99 of 59; 88 ms, while the clients use 15; 19 of their 20 cores | 25 ms: **missed** |
| `few-topics` at 200,000 records/s | p99 of 18 ms on 4.5 broker cores | 13 ms on 2.4 cores: **missed** |
| `dev/producer-benchmark`, `sync:1`; `sync:8` | p50 of 0.58 ms, where a synced write takes 0.20; 7,400 records/s | 0.45 ms; 15,500: **missed** |

## Small nodes

Twelve [small nodes](../docs/operating/scale.md#small-node-profile) and the generator share 4 cores, which is the density of 100 brokers on 32. The machine's other cores had a load average of 40 to 100, so the latencies vary widely.
Each cell has three runs of the current release, alternating with 0.3. No run had a verification failure.

```sh
taskset -c 0-3 bin/seglog cluster start --dir cluster --brokers 12 --shards 2 --memory-per-broker 256MiB
taskset -c 0-3 bin/seglog bench --dir cluster --workload teams -w topics=400 -w ranges=13 --rate 20400,20400,3000,300 --warmup 18s --duration 7s
```

| Records/s per broker | Figure | Current | Release 0.3 | Target |
|---|---|---|---|---|
| 1,700, the cold 18 s | p50, ms | 57; 93; 46 | 1,475; 266; 754 | |
| | p99, s | 3.5; 4.0; 3.1 | 4.4; 4.6; 4.6 | |
| 1,700, second phase | p99, ms | 44; 173; 47 | 101; 228; 134 | 50: met in two runs |
| | Percent of a core | 21; 20; 20 | 25; 22; 25 | 13: **missed** |
| 250 | p50; p99, ms | 20, 24, 20; 117, 48, 33 | 9, 16, 9; 30, 58, 35 | |
| | Percent of a core | 17; 16; 15 | 24; 22; 24 | |
| 25 | p50, ms | 4; 10; 9 | 4; 5; 4 | |
| | CPU per record, with the idle cost, ms | 3.7; 3.9; 3.5 | 4.0; 4.1; 3.5 | 0.75 without it: **missed** |
