# Runs on one machine

[docs/performance.md](../docs/operating/performance.md) has the current figures. This file has the runs of releases 0.1 (`901cf7b`) and 0.2, including the discarded ones.

## Release 0.1 against 0.2

Three series, each on a fresh 32-vCPU virtual machine, alternated `901cf7b` with the commit named below. Figures are in run order, and latencies in ms.
No run had a violation or a failed append, and none was discarded.

```sh
run_bench() { bin/seglog bench --brokers 6 --cores-per-broker 2 --workload "$@"; }
keep_records=(-w topic.config.retention.ms=-1 -w topic.config.segment.ms=3600000 -w hottest.segment.size=0)

run_bench main "${keep_records[@]}" --rate 150000 --warmup 15s --duration 25s
run_bench main "${keep_records[@]}" --rate 150000 --warmup 12s --duration 6s --timeout 60s --rack-fault kill  # or stop
run_bench main "${keep_records[@]}" --rate 150000 --warmup 15s --duration 6s --create-topics 5000
run_bench many-topics --rate 50000 --warmup 12s --duration 5s
run_bench many-topics --rate 50000 --warmup 60s --duration 5s --kafka --kafka-property=batch.size=111848 \
  --kafka-property=max.in.flight.requests.per.connection=1 --kafka-property=max.request.size=8388608
run_bench many-topics --saturate --warmup 10s --duration 5s
run_bench few-topics --saturate --warmup 8s --duration 5s
run_bench few-topics --saturate --warmup 8s --duration 5s -w hottest.segment.size=16MiB -w topic.config.retention.ms=2000
```

The command-line rows time `seglog produce TOPIC < FILE` and `seglog consume TOPIC --from-beginning --until-end`, including the JVM's start, after two
untimed calls of each. They use a topic of one range on the default three brokers, and random lines of 200 characters. The output equaled the input.

| Run and commit | Figure | `901cf7b` | That commit |
|---|---|---|---|
| `main`, `49c21017` | p50 | 3.15, 3.15, 3.41 | 4.67, 4.74, 4.96 |
| | p99 | 9.54, 8.77, 9.22 | 8.26, 8.38, 9.34 |
| | Broker cores | 7.78, 7.72, 7.70 | 4.55, 4.60, 5.03 |
| | Steal time, cores | 0.18, 0.18, 0.17 | 0.01, 0.01, 0.02 |
| `many-topics` saturated, `49c21017` | Thousand records/s | 542, 878, 547 | 614, 580, 575 |
| | Broker µs per record | 7.2, 6.9, 8.7 | 8.7, 7.3, 8.7 |
| | Steal time | 0.01, 0.05, 0.02 | 0.04, 0.01, 0.01 |
| `few-topics` saturated, `49c21017` | Thousand records/s | 492, 490, 373 | 370, 1,528, 475 |
| | Broker µs per record | 3.8, 4.1, 4.5 | 4.5, 3.4, 4.5 |
| | Steal time | 0.01, 0.02, 0.01 | 0.01, 0.03, 0.01 |
| The same with 2 s of retention, `1fb67702` | Thousand records/s | 1,230, 964, 1,456 | 1,157, 983, 1,096 |
| | Broker µs per record | 3.8, 4.0, 4.4 | 3.8, 3.4, 3.5 |
| | Steal time | 0.02, 0.01, 0.05 | 0.01, 0, 0 |
| Rack killed, `1fb67702` | Stall, leader lost | 293, 315, 336 | 295, 280, 229 |
| | Stall, leader kept | 120, 122, 190 | 167, 76, 109 |
| | Steal time | 0.03, 0.05, 0.03 | 0, 0, 0.01 |
| Rack paused, `1fb67702` | Stall, leader lost | 908, 824, 799 | 831, 775, 821 |
| | Stall, leader kept | 224, 139, 116 | 807, 559, 118 |
| | Steal time | 0.06, 0.03, 0.04 | 0.01, 0, 0 |
| `many-topics` at 50,000, `1fb67702` | p99 | 7.14, 7.33, 7.58 | 10.18, 8.90, 10.11 |
| | Broker cores | 6.81, 6.89, 6.87 | 4.32, 4.31, 4.65 |
| | Steal time | 0.02, 0.02, 0.02 | 0, 0.01, 0.01 |
| The same with Kafka's client, `1fb67702` | p99 | 19.2, 22.3, 18.9 | 13.5, 18.8, 15.4 |
| | Broker cores | 3.82, 3.60, 3.65 | 3.85, 4.06, 3.82 |
| | Steal time | 0.02, 0.01, 0.02 | 0.01, 0.24, 0.01 |
| Command line, 10 lines, `e56fbaf0` | `produce`; `consume`, s | 0.54, 0.54, 0.52; 0.62, 0.61, 0.55 | 0.65, 0.55, 0.60; 0.69, 0.65, 0.68 |
| Command line, 1 GB, `e56fbaf0` | `produce`; `consume`, s | 6.3, 5.6, 5.6; 3.5, 2.8, 2.6 | 6.4, 6.2, 6.1; 3.8, 3.5, 3.0 |

The two regressions of the earlier series, below, are gone: `few-topics` costs no more per record than in release 0.1, and Kafka's client about 5% more after 60 s of warm-up.
[The cost of a record](loop-cost.md#the-two-regressions-on-one-machine) has their causes. The saturation rate of `few-topics` varies fourfold within one commit, with about 2 of 12 broker cores busy in the slow runs.

### 5,000 creations under load

The first series showed a much longer stall of the other traffic. The second repeated it with safepoint logs, and with the gathering of ranges switched off.

| Build | Creations, ms | Other traffic's p99 | Its longest stall | Longest safepoint | Steal time, cores |
|---|---|---|---|---|---|
| `901cf7b`, first series | 773, 745, 762 | 17.5, 17.9, 21.3 | 82, 71, 47 | | 0.07, 0.08, 0.92 |
| `49c21017` | 980, 924, 1,065 | 18.4, 19.5, 22.9 | 506, 211, 338 | | 0.02, 0.02, 0.02 |
| `901cf7b`, second series | 863, 678, 718 | 15.9, 21.8, 19.7 | 40, 66, 93 | 20, 21, 22 | 0.17, 0.10, 0.18 |
| `e56fbaf0` | 1,013, 961, 816 | 22.8, 23.7, 21.6 | 446, 309, 422 | 26, 31, 22 | 0.03, 0.05, 0.02 |
| `e56fbaf0`, `affinity.min.rate=1GiB` | 1,092, 910, 926 | 35.6, 18.7, 15.4 | 93, 69, 48 | 36, 30, 22 | 0.01, 0.01, 0.01 |

So collections do not cause the stall, and the gathering does. It occurs in the second of the creations, when the brokers use 10 to 11 of their 12 cores, and p99.9 stays below 55 ms.
An untested explanation: a range that changes its leader needs the control loops, which run at the lowest thread priority and are busy with the creations. Seals already have the most urgent queue of a shard.

Not isolated: the slower creations, the slower command line, and the stall of other ranges when a rack pauses. That stall may also come from a move to the paused rack: the benchmark looks up the leaders once, just before the signal.

## Release 0.1 against locality and link pacing

The question was what the work for many hosts costs on one. The commits alternated on a dedicated 32-vCPU virtual machine. No run had a violation or a failed append.

`main` at 150,000 records/s with nothing deleted, in run order:

| Commit | Steal time, cores | Acknowledgement p50, ms | p99, ms | Broker cores |
|---|---|---|---|---|
| `901cf7b`, first series | 20.4, 10.8, 11.2 | 309, 13.4, 13.7 | 1,925, 31, 183 | 3.3, 6.0, 5.7 |
| `e077f6ab`, first series | 15.6, 14.6, 0.02 | 119, 48, 4.9 | 459, 182, 10.4 | 4.0, 4.1, 5.0 |
| `901cf7b`, second series | at most 0.04 | 2.90, 2.91, 2.86 | 7.81, 7.55, 7.81 | 7.69, 7.62, 7.60 |
| `24c0ad8c`, second series | at most 0.02 | 4.54, 4.48, 4.99 | 8.45, 7.81, 10.69 | 4.50, 4.34, 5.24 |

The first series was repeated because of its steal time. An earlier one lost its figures to a faulty output filter.

| Other runs | `901cf7b` | `e077f6ab` |
|---|---|---|
| `many-topics` at 50,000: p99 in ms (steal time) | 573 (16.9), 125 (14.2), 8.0 (0.03) | 27 (7.4), 75 (12.2), 11.1 (0.01) |
| `many-topics` saturation, thousand records/s | 514, 612, 549 | 704, 777, 640 |
| `few-topics` saturation, thousand records/s | 874, 459, 876 | 460, 591, 516 |

The rack faults and the run with Kafka's client used `24c0ad8c`. Two results were unexplained then:

- `few-topics` saturates lower. CPU per record is about 4 µs in both, and the brokers use about 2 of 12 cores in every slow run, so
  they wait for something. The disk is the likely cause, since release 0.1 had one equally slow run; a run on tmpfs would decide it.
- Kafka's client on `many-topics` cost 7.3 broker cores instead of 5.2, in one run each with only 18 s of warm-up. It was not profiled.

## The baseline's 6,200 records/s is wrong

The table under [Rates](#rates) gives `a8656d4` 6,200 records/s. That came from its own search, in which one pause fails a trial. In a separate
measurement at a fixed rate on an idle machine, not repeated here, it held 150,000 records/s for 25 s with a p99 of 11 to 15 ms and nothing deleted.

Three later runs of that command on a machine with 0.4 to 5 cores of steal time held the rate too, with a p99 of 45, 96 and 69 ms on 6.2 to 7.3 cores.

To see whether the search also understated the peers, each ran once at three fixed rates of 15 s, after a 30 s warm-up at the highest. The table is in
[peer-comparison.md](peer-comparison.md#fixed-rates). No peer met 25 ms at any of them, including Pulsar at 10,000 records/s on `main` and Kafka at 200,000 on
`few-topics`, which are below their searched rates. So the search did not understate them as it did the baseline. Kafka's p99 on `few-topics` is nearly flat from 200,000 to 400,000,
though, so its sustained rate there says more about its pauses than about its capacity. The runs of `main` and `many-topics` had up to 3.8 cores of steal time.

The rest of this file is the two pages of release 0.1.

## Performance

Unless a row says otherwise, figures use 6 brokers in 3 racks with 2 cores each, default settings and fsync, on an otherwise idle 32-vCPU
AMD EPYC virtual machine with one shared ext4 disk. The generator has the other 20 cores, and verifies every record.
[Benchmarking](../docs/operating/benchmarking.md) defines the workloads. A figure with a range is the median of three runs on new records. Each command starts with:

```sh
bin/seglog bench --brokers 6 --cores-per-broker 2 --trial-duration 3s
```

**The disk decides many of these results.** It rewrites recently written blocks at 2 to 3 GB/s, but falls to about 440 MB/s
(245,000 records/s) once about 13 GB of distinct blocks have been written, probably because a cache in the hypervisor is full.
Higher rates are therefore possible here only while retention lets the brokers reuse their files within seconds.

### Rates

Rates are records/s, at commits `545d02e` and `8fbc0c1`. `main` is held for 60 s. The other workloads add `--workload NAME --warmup 12s
--duration 10s`. The peak is the faster of the warm-up and the 5 s saturation phase. The [comparison](#comparison-with-kafka-and-pulsar) describes the peers' runs.

| Figure | Target | Seglog | Best peer | Ratio | Share of 2 GB/s | Baseline `a8656d4` |
|---|---|---|---|---|---|---|
| `main` sustained | 10 times the peer: met. 500,000: **missed** | 412,000 (333,000 to 479,000) | Pulsar, 11,800 | 35 | 37% | 6,200 (0 to 23,600) |
| `main` peak | 800,000: **missed** | 654,000 (651,000 to 680,000) | Pulsar, 81,000 | 8.0 | 59% | 404,000 (403,000 to 561,000) |
| `many-topics` sustained | 10 times: met | 484,000 (265,000 to 495,000) | Pulsar, 15,200 | 32 | 41% | not measured |
| `many-topics` peak | 2 times: met | 892,000 (869,000 to 1,067,000) | Kafka without fsync, 277,000 | 3.2 | 76% | not measured |
| `few-topics` sustained | 4 times: **missed** | 273,000 (205,000 to 354,000) | Kafka without fsync, 226,000 | 1.2 | 23% | not measured |
| `few-topics` peak | 2 times a peer with fsync, and 85%: met | 1,224,000 (922,000 to 1,295,000) | Kafka with fsync, 530,000 | 2.3 | 103% | not measured |
| `few-topics` sustained, [Kafka's client](#tuning), 20 s of warm-up | 2 times: **missed** | 128,000 (60,000 to 218,000) | Kafka without fsync, 226,000 | 0.6 | 11% | not measured |

The baseline ran its own search and workload: 10 s holds, rolls by size only, and trials that one pause fails.
One run of `main` with `--rate 500000` had a p99 of 113 ms over 60 s, mostly from its first 12 s.

| Latency | Target | Seglog | Kafka without fsync, 2 runs |
|---|---|---|---|
| `main`, p99 at `--rate 50000` | 5 ms at a tenth of the rate: **missed** | 8.0 ms (7.4 to 8.1); p50 2.3 ms | |
| `many-topics`, p99 at `--rate 50000` with Kafka's client | Half: met | 17.4 ms (16.9 to 17.9) | 196 and 231 ms |
| The same, broker cores | Half: met | 4.1 (4.0 to 4.2) | 11.4 and 11.6 |

Kafka's two runs had 1.0 and 1.8 cores of steal time.

#### Other retention

Shorter lifetimes keep the files mostly within the disk's fast 13 GB. The peers were not run with these options.

| Workload and options | Sustained | Peak |
|---|---|---|
| `main`, `-w topic.config.segment.ms=4000 -w topic.config.retention.ms=2000` | 341,000 and 507,000 for 60 s; 492,000 for 10 s | 791,000 (726,000 to 877,000) |
| `few-topics`, `-w hottest.segment.size=16MiB -w topic.config.retention.ms=2000` | 1,305,000 (1,290,000 to 1,424,000) | 1,733,000 (1,717,000 to 1,788,000) |
| The same with Kafka's client, 2 runs | 1,226,000 and 1,265,000 | 1,410,000 and 1,454,000 |

Longer lifetimes on `main`, one run each. Both add `-w topic.config.segment.ms=3600000`.

| Case | Options | p99 |
|---|---|---|
| Nothing is deleted | `--rate 200000 --duration 35s -w topic.config.retention.ms=-1 -w hottest.segment.size=0` | 37 ms |
| The cleaner copies slow segments (`5d5e86e`, shared host) | `--rate 400000 --duration 40s -w hottest.segment.size=8MiB` | 24 ms |

### Failures

`--rate 230000 --warmup 15s --duration 8s -w topic.config.retention.ms=60000 -w topic.config.segment.ms=3600000 --timeout 60s`. No append failed.

| Option | Longest stall | Target | Ranges that keep their leader | Target |
|---|---|---|---|---|
| `--rack-fault kill` | 351 ms (345 to 451) | 500 ms: met | 143 ms (129 to 166) | 100 ms: **missed** |
| `--rack-fault stop` | 900 ms (864 to 976) | 1,500 ms: met | 272 ms (199 to 312) | 100 ms: **missed** |

With at most one core per broker, on a shared host, the kill target is **missed**: single runs stalled for 563 ms on 12 brokers at 150,000 records/s,
653 ms on 24 at 50,000, and 999 ms on 48 at 10,000. A silent rack took 971 ms on 12 and 1,192 ms on 48. [Scale](../docs/operating/scale.md) covers 1,000 brokers.

### Metadata, cold reads and restart

These ran on earlier commits and a shared host. Figures without a range are single runs.

| Figure | Command or options | Result | Target |
|---|---|---|---|
| Creations; lookups; deletions per second | `bin/metadata-benchmark topics ADDRESSES 100000 12 10`, median of rounds 4 to 10 | 108,000 (23,000 in the first round); 185,000; 91,000 | 100,000 creations: met once warm |
| The same on 9 brokers and 32 shards | | 179,000; 287,000; 158,000 | Growth: met |
| Commits of 12 offsets per second | `bin/metadata-benchmark commits ADDRESSES 1000 12 3` | 53,000 | |
| 5,000 creations under load, 4 runs | `--rate 250000 --create-topics 5000` | 0.59 to 0.65 s; p99 rises 2.0 to 3.6 times | 1 s: met. 2 times: **missed** |
| Catch-up read beside appends | `--rate 250000,1000 --warmup 12s --duration 24s --catch-up`, with nothing deleted as above | 233 MB/s, with an append p99 of 17.5 ms | 25 ms: met |
| Catch-up read alone | The second rate of that run | 742 MB/s, partly from the page cache | 900 MB/s: **missed** |

### Other workloads

Single runs at `cbeadd2` with `--warmup 15s --saturation-duration 3s --duration 5s`, which gave 390,000 and 819,000 for `main` itself.

| Case | Options | Sustained | Peak | Apparent limit |
|---|---|---|---|---|
| 50 B values | `-w value.size=50` | 884,000 | 2,057,000 | Data loops |
| 1 MB values | `--workload few-topics -w value.size=1000000 -w value.size.sigma=0 --rate 100,300,500,900`; 8 s of warm-up, 4 s phases | None: p99 is 45 ms at 100 | 866 | Disk |
| zstd | `-w compression=zstd -w value.compressibility=0.6` | 373,000 | 763,000 | Data loops and generator |
| LZ4 | `--workload few-topics -w compression=lz4 -w value.compressibility=0.6` | 602,000 | 1,584,000 | Disk |
| One range | `--workload few-topics -w topics=1 -w ranges=1 -w readers=3` | 655,000 | 820,000 | One leader |
| 1,000 producers | `--workload few-topics -w producers=1000` | 151,000 | 270,000 | Generator |
| 1,000 producers, 600 topics | `-w producers=1000 -w topic.config.retention.ms=30000 --rate 50000,50000,20000,150000`; 25 s of warm-up, 4 s phases | None: p99 is 55 ms at 20,000 | At least 149,000 | Generator |
| Moving hot set | `-w hot.set.interval=2s` | 268,000 | 535,000 | Disk |
| 100,000 ranges | `-w topics=8334 -w topic.config.segment.ms=600000 -w topic.config.retention.ms=5000` | 94,000 | 389,000 | Disk |
| 1 core per broker | `--cores-per-broker 1` | 327,000 | 641,000 | CPU |
| 4 cores per broker | `--cores-per-broker 4` | 461,000 | 763,000 | Disk, and 8 generator cores |

The rate per core is thus not within 20% from 1 to 4 cores: a **missed** target. A second core adds no data loop.

#### Between data centers

`main` at `256c450`, on three 6-vCPU hosts with two brokers each. The generator's 8-vCPU host is in the first data center, so two thirds of the
appends take two round trips. The tunneled network saturated below 200,000 records/s, and the generator had up to 1.8 cores of steal time.
Figures are from three 6 s phases of one run.

| Round trip | p50; p99 at `--rate 20000` | p50; p99 at `--rate 100000` |
|---|---|---|
| 2 ms | 11 ms; 27 ms (21 to 75) | 42 ms; 309 ms (87 to 383) |
| 30 ms | 71 ms; 121 ms (108 to 404) | 119 ms; 457 ms (313 to 485) |

At 30 ms, one producer writes 17 MB/s to one range.

#### Command line

Wall time against three brokers of 2 cores on tmpfs, on a shared host.

| Command | Small input | 5 million lines of 100 B, 6 ranges |
|---|---|---|
| `seglog topic list` | 0.52 s (0.51 to 0.54) | |
| `seglog produce TOPIC < FILE` | 0.46 s (0.45 to 0.51) | 3.3 s (2.9 to 4.5) |
| `seglog consume TOPIC --from-beginning --until-end` | 0.53 s | 2.2 s (2.2 to 2.7) |

### Thirty minutes

One run of `main` at `0f2d2c5` with `--rate 350000 --warmup 30s --duration 30m`, which is 85% of the sustained rate. The generator had 10 cores,
tests ran on the other 10, and steal time averaged 1.0 cores. Memory and file descriptors were flat. The p99 rose in the last 10 minutes; whether those tests caused that is unknown.

| Figure | Result |
|---|---|
| Records | 630 million; none failed, and no violation |
| Acknowledgement p50, p99, p99.9, maximum | 3.7, 25.1, 47 and 204 ms |
| Median p99 per second, in each 5 minutes | 15, 14, 15, 14, 17 and 21 ms |
| Lowest heap use after a collection | 67 to 71 MiB in minutes 5 to 10; 66 to 71 MiB in the last 5 |
| Resident memory | 969 to 971 MiB at minute 5; 970 to 972 MiB at the end |
| File descriptors | 155 to 158 at both times |
| Disk use | 7.4 to 7.6 GB from minute 2 |

### Roofline

For one record of `main`: 530 B of value, about 600 B stored, three replicas and three readers.

| Resource | Cost | Limit |
|---|---|---|
| Disk bandwidth | 1.8 KB per record | 1.11 million records/s at 2 GB/s |
| Synced writes | One at a time per data loop, for all ranges | None on the rate. Writes grow with the load. |
| Copies | 6 socket transfers, 3 cache and 3 log copies: about 14 KB with framing (estimated) | Several million records/s |
| System calls | One send per connection and loop iteration | 25% of the data loop at 500,000 records/s; the share falls as frames grow |
| Data loops | At most 6.8 µs per record in the fastest run (18,000 cycles at 2.6 GHz), largely cache misses | About 880,000 records/s on 6 loops |
| All broker threads | 10 µs per record in that run; 20 µs at the sustained rate | 1.2 million records/s on 12 cores |
| Generator | 7.5 of its 20 cores at the sustained rate | Not a limit |

Where the disk keeps up, p99 crosses 25 ms between 350,000 and 550,000 records/s: collection pauses and rolls then delay more than 1% of the records.

## Comparison with Kafka and Pulsar

With thousands of ranges, Seglog sustains over 30 times the rate of Kafka 4.4 or Pulsar 4.2. With 48 ranges, Kafka without fsync is
about level with Seglog on this host's disk, and ahead if both serve Kafka's client. [Performance](#rates) has Seglog's figures and the ratios.

![Acknowledgement p99 against rate, for every trial and confirmation on main](comparison-main.svg)

### Method

```sh
bin/compare --systems kafka,kafka-fsync,pulsar -- --warmup 30s --saturation-duration 12s --trial-duration 3s --duration 10s
bin/compare --systems seglog --workloads main -- --trial-duration 3s
```

Each system has six nodes of two pinned cores and stores three replicas, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and
one disk. The [load generator](../docs/operating/benchmarking.md) has the other 20 cores, and found no violation in these runs. The peers alternated on one machine,
and Seglog ran on two others of the same type. Kafka's runs on `main` and `many-topics` add `-w saturation.backlog=500000`.

- **Sustained:** acknowledgement p99 at most 25 ms and end-to-end p99 at most 100 ms. The peers hold it for only 10 s.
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

### Limits of these figures

- **Kafka's sustained rate on `few-topics` is a lower bound.** Its saturation phase hit the [disk's limit](#performance), and two of
  the searches ended at that phase's rate.
- **Kafka's client nearly exhausts the generator** on `main` (18 of 20 cores from 5,000 records/s on) and uses 14 to 16 cores on
  `many-topics` at 50,000, against either server. Those latencies include queueing in the client.
- Single runs with another generator on the same kind of host gave Kafka higher peaks: 114,000 on `main`, 330,000 on `many-topics` and
  1,074,000 on `few-topics`. Pulsar sustained 25,000 on `many-topics` and 40,000 on `few-topics` there.

### Rolls and retention

| System | `main` and `many-topics` | `few-topics` |
|---|---|---|
| Seglog | Rolls by size and every 6 s; deletes 3 s later | Rolls at 64 MiB; deletes 5 s later |
| Kafka | Rolls by size only, because each roll creates files; deletes 60 s later | As Seglog, checked every 5 s |
| Pulsar | Keeps its default ledger rollover, which a run is too short to reach | The same |

The peers thus do less work for rolls, but write more distinct blocks, which this disk penalizes at their peak rates.

### Tuning

| System | Settings |
|---|---|
| Seglog | Defaults |
| Every JVM of a peer's run | Shenandoah, with a pre-touched heap of huge pages: 6 GiB per broker, 16 GiB for the generator |
| Kafka | 2 network and 4 I/O threads (with fsync: 12, and 2 replica fetchers), system socket buffers, 128 KiB indexes, `min.insync.replicas=2`. Three nodes are also controllers. |
| Kafka's client, against either server | `max.in.flight.requests.per.connection=1`, `max.request.size=8388608`, a `batch.size` of 256 MiB divided by the partitions (at most 128 KiB), and buffer for two batches per partition. `--systems seglog-kafka-client` applies them to Seglog. |
| Pulsar | A broker and a bookie per node, one ZooKeeper, write quorum 3, acknowledgement quorum 2, 96 fixed bundles, journal fsync with a 1 ms group wait |

The configuration files are in `benchmarks/peers`.
