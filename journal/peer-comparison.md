# Measuring against Kafka and Pulsar

## Problem

The aims are ratios, so all systems must run on the same cores under the same verifying generator. The current results are in the
[comparison](../docs/operating/comparison.md), the phases of the first searches are in [peer-comparison.csv](peer-comparison.csv), and the
points of the plot of release 0.1 are in [peer-comparison-main.csv](peer-comparison-main.csv). The sections up to "Tuning the peers" describe the first attempt.

## What failed

- A first attempt ran on the development host at a load average above 100. Seglog with Kafka's client kept 50,000 records/s on
  `many-topics` at a p99 of 432 ms, and Kafka managed 7,100. On an idle host the same runs gave 18 ms and 48,400.
- The workloads' 3 s retention deleted records before Kafka's readers had them, which the verifier reports as violations. The peers now
  get 15 s, and no rolls by age. Kafka with fsync still fell 18 s behind on `main`, so that run has no result. This is no evidence of
  data loss in Kafka.

## Runs

There were two series, each on a fresh host. No run was repeated or dropped.

| Commit | Order |
|---|---|
| 570ddef | `many-topics` at 50,000 on Seglog and Kafka; `main` on Seglog (281,000), Kafka, Pulsar, Seglog (207,000); the rack kill |
| 66689ed | `main` on Kafka with fsync, Pulsar, Seglog (82,000), Pulsar; then all searches on the other workloads |

The worst `main` run differs in both commit and host, so a regression is not ruled out. Kafka ran once per variant, for lack of
time, and had no search on `many-topics`.

| Aim | Result |
|---|---|
| `main`: 10 times the best peer | Met by the median (19), missed by the worst run (7.5) |
| `main`: 500,000 sustained, 800,000 peak | Missed: 207,000 and 669,000 |
| `many-topics`: 10 times the best peer | Missed: no sustained rate |
| `few-topics`: 4 times the best peer | Met side by side (12); 3.6 against Kafka's earlier 100,000 |
| Kafka's client, `few-topics`: twice Kafka | Met side by side (4.3); 0.4 against Kafka's earlier figure |
| Kafka's client, `many-topics`: half the p99 and CPU | p99 met (0.025); CPU narrowly missed (0.52, with Kafka at its core limit) |
| Kafka's client, rack kill: 1.5 s | Met: 541 ms, at 50,000 records/s |

## Latency does not follow the rate

The search assumes that p99 grows with the rate. For Pulsar it nearly does, and its three runs agree within 13%. For Seglog it does not:

| Run | Trials in order, as rate and p99 |
|---|---|
| `main`, third | 343,000: 45 ms; 171,000: 71 ms; 86,000: 79 ms; later 82,000: 12 ms |
| `few-topics`, Kafka's client | 364,000: 30 ms; 182,000: 76 ms; 91,000: 26 ms; 46,000: 71 ms |
| `many-topics` | 283,000: 30 ms; then 35,000: 492 ms; then 1,100: 309 ms with 0.9 cores busy |

The sustained rates therefore measure the frequency of stalls, not capacity. CPU is not the limit. Every search starts with more than
20 s at about 1 GB/s, so two guesses fit, neither tested: the virtual disk throttles afterwards, or deleting that data delays the group
commit. Running `fio` with small synced writes beside the search, and comparing fixed rates without a preceding peak, would tell
them apart.

## Tuning the peers

Kafka's 9,300 records/s on `few-topics` cost 7.4 cores, or 800 µs per record. With five requests in flight and 1 ms of linger, nearly every
record was a request of its own.

| Change | Effect |
|---|---|
| One request in flight, pre-touched huge-page heaps, and no ZGC in the generator (not measured separately) | 200,000 records/s at a p99 of 16 ms |
| `fetch.min.bytes=1000000` with a 20 ms wait | About one broker core less. The run had steal time, so its latency said nothing. Not kept. |
| `batch.size` of 512 KiB without more buffer | A mistake: the buffer held 64 batches, and the peak with fsync fell to 14,000. |
| 128 KiB batches, and with fsync 12 I/O threads and 2 fetchers | Peak with fsync from 110,000 to 524,000 |
| Buffer for two batches per partition, a backlog of 500,000, a 12 s saturation phase, 6 GiB heaps | Peak on `many-topics` from 152,000 to 277,000, and on `main` from 19,000 to 36,000 |

Kafka's peak on `main` is still a third of the 114,000 that another generator got. Single seconds reached 146,000, but with 8 s of queueing a 12 s phase is mostly ramp-up.

A series before the last row, with 3 GiB heaps, sustained: Pulsar 5,300 (`main`), 9,900 (`many-topics`) and 19,500 (`few-topics`); Kafka none, 1,200 and 216,000,
with a passed trial at 640,000 and a peak of 891,000; Kafka with fsync 900 and 1,700 on the last two.

## Making the search robust

- One pause of 100 ms fails the p99 of a 3 s trial, and is insignificant in 60 s. Trials now pass by the majority of their seconds. The confirmation is as strict as before.
- Failed confirmations lowered the rate by 7, 14, 25 and 44%, which took Pulsar from 15,900 to 5,300. The steps now grow more slowly.
- A saturation phase that hit the disk's limit capped two of Kafka's searches. The bound now includes the warm-up. Those runs were not repeated.
- Half of the runs on one machine had 3 to 8 cores of steal time, so reports now show it.

Both guesses of the earlier section were right: deletions blocked the disk ([storage-stalls.md](storage-stalls.md)), and the disk throttles. In six different workloads,
the rate fell to 440 to 480 MB/s after 11 to 14 GB of writes. **The search still handles that badly.** On `few-topics`, trials pass at up to
1,150,000, the confirmation then triggers the throttle, and the next several confirmations fail while it lasts. With Kafka's client, searches ended at 60,000
to 218,000, although a fixed 450,000 held for 60 s on another host ([kafka-speed.md](kafka-speed.md)). Waiting for the disk between confirmations, or searching
upward again after one passes, was not tried.

## The peers beside release 0.2

Seglog's [runs](single-machine-runs.md#release-01-against-02) were separate from these, and had other durations.

### Method

```sh
bin/compare --systems kafka,kafka-fsync,pulsar -- --warmup 30s --saturation-duration 12s --trial-duration 3s --duration 10s
```

Each system has six nodes of two pinned cores and stores three replicas, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and
one disk. The [load generator](../docs/operating/benchmarking.md) has the other 20 cores, and found no violation in these runs. The peers alternated on one machine.
Kafka's runs on `main` and `many-topics` add `-w saturation.backlog=500000`. Add `seglog` to `--systems` to run it beside them.

- **Sustained:** acknowledgement p99 at most 25 ms and end-to-end p99 at most 100 ms, held for 10 s.
- **Best trial:** the highest rate that met those limits for 2 s in any run. It shows what a peer could sustain without its pauses.
- **Peak:** the faster of the two closed-loop phases, without a latency limit.

### Results

Rates are records/s. Three runs show the median and the range.

| Workload | System | Runs | Sustained | Best trial | Peak |
|---|---|---|---|---|---|
| `main` | Pulsar, fsync | 3 | 11,800 (11,400 to 12,500) | 17,000 | 81,000 (73,000 to 93,000) |
| | Kafka, no fsync | 2 | None: p99 is 84 and 89 ms at 500 | None | 33,000 and 39,000 |
| `many-topics` | Pulsar, fsync | 3 | 15,200 (11,600 to 21,900) | 26,000 | 124,000 (105,000 to 133,000) |
| | Kafka, no fsync | 2 | 1,800 and 2,100 | 3,100 | 271,000 and 284,000 |
| | Kafka, fsync | 1 | 1,400 | 1,400 | 60,000 |
| `few-topics` | Pulsar, fsync | 2 | 11,000 and 27,000 | 63,000 | 293,000 in both |
| | Kafka, no fsync | 3 | 226,000 (158,000 to 243,000) | 498,000 | 676,000 (622,000 to 778,000) |
| | Kafka, fsync | 2 | 1,600 and 1,900 | 2,200 | 521,000 and 539,000 |

Kafka with fsync was not run on `main`.

### Fixed rates

A pause can end a search too low, so each peer also ran once at fixed rates, for 15 s each: `bin/compare --rounds 1 --systems S --workloads W -- --warmup 30s --duration 15s --rate A,B,C`.
None met 25 ms.

| Workload | System | Records/s | Acknowledgement p99, ms |
|---|---|---|---|
| `main` | Pulsar, fsync | 10,000; 20,000; 40,000 | 31; 57; 963 |
| | Kafka, no fsync | 1,000; 3,000; 10,000 | 248; 238; 377 |
| `many-topics` | Pulsar, fsync | 20,000; 40,000; 80,000 | 58; 381; 2,556 |
| | Kafka, no fsync | 3,000; 10,000; 30,000 | 60; 76; 111 |
| `few-topics` | Pulsar, fsync | 30,000; 60,000; 120,000 | 73; 553; 6,226 |
| | Kafka, no fsync | 200,000; 300,000; 400,000 | 37; 54; 56 |

### Limits of these figures

- Kafka's search on `few-topics` was bounded by the disk.
- **Kafka's client nearly exhausts the generator** on `main` (18 of 20 cores from 5,000 records/s on) and uses 14 to 16 cores on
  `many-topics` at 50,000, against either server. Those latencies include queueing in the client.
- Single runs with another generator on the same kind of host gave Kafka higher peaks: 114,000 on `main`, 330,000 on `many-topics` and
  1,074,000 on `few-topics`. Pulsar sustained 25,000 on `many-topics` and 40,000 on `few-topics` there.

### Rolls and retention

| System | `main` and `many-topics` | `few-topics` |
|---|---|---|
| Seglog | Rolls by size and every 6 s; deletes 3 s later. The fixed-rate run of `main` deletes nothing. | Rolls at 64 MiB; deletes 5 s later |
| Kafka | Rolls by size only, because each roll creates files; deletes 60 s later | As Seglog, checked every 5 s |
| Pulsar | Keeps its default ledger rollover, which a run is too short to reach | The same |

The peers thus do less work for rolls, but write more distinct blocks, which this disk penalizes at their peak rates.
