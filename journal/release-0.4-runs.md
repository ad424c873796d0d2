# The runs behind the figures of release 0.4

[Performance](../docs/operating/performance.md) and the [comparison](../docs/operating/comparison.md) have the commands. There were three series, each on a fresh 32-vCPU AMD EPYC virtual machine.
Figures are in run order, and latencies in ms. Release 0.3 is `2d039fad`. No run was repeated or discarded.

## `0e2015dc`: `teams` beside the peers

Each round ran Kafka, Pulsar, Seglog with Kafka's client, and Seglog. [The data of the plot](../docs/images/latency-by-rate.csv) has every phase, including the warm-up.
At 360,000 records/s, Seglog's generator left records unsent in the first two runs. Until `2a35962c`, `bin/compare` gave the peers one team and Seglog six, so these runs passed `-w teams=6` and the matching `batch.size`.

## `68a8a9a9`: `few-topics` beside the peers, and transactions

The same file has the phases of `few-topics`, without the first two of each warm-up.

Kafka's transactions need minutes of warm-up, so they ran on cores 24 to 31 while Seglog's ran on cores 0 to 7, followed there by the Kafka cluster of the second table.
Kafka's rate fell in its last phases, when that cluster was busy, so the best phase may be the fairer figure.

| Transactions per second | Phases of 23 s with 32 producers | Then 1 producer |
|---|---|---|
| Kafka | 408, 572, 701, 709, 614, 623 | 54 |
| | 317, 480, 715, 651, 619, 587 | 64 |
| | 321, 351, 659, 776, 503, 509 | 57 |
| Seglog | 4,242; 4,841 | 345 |
| | 3,702; 4,342 | 391 |
| | 3,308; 4,232 | 379 |

An earlier series alternated the systems with 30 s of warm-up: 347 (299 to 450) and 3,548 (3,456 to 4,102), against Kafka's 102 (80 to 108) and 533 (372 to 652).
Single warm runs on four cores of a busy host had 246 and 1,655 against 84 and 532.

| Kafka, 3 brokers of 2 cores | Runs |
|---|---|
| `dev/producer-benchmark`, `sync:8` after 30 s, records/s | 6,787; 6,751; 7,003 |
| Then `sync:1` after 14 s, p50 | 0.67, 0.60, 0.68 |
| `dev/bulk-benchmark`, appends: CPU ns per byte; bytes written by three brokers | 20.0, 22.0, 22.8; 3.04 |
| The tenth read of 350 MB from memory, CPU ns per byte | 0.40, 0.32, 0.51 |

## `71c353dc` against 0.3

| Run | Figure | 0.4 | 0.3 |
|---|---|---|---|
| `teams` at 180,000 for 60 s | p50 | 7.2, 6.6, 16.2 | 5.4, 6.0, 19.3 |
| | p99 | 154, 69, 112 | 59, 69, 200 |
| | End-to-end p50; p99 | 11.6, 11.2, 17.5; 151, 68, 109 | 10.0, 15.3, 24.8; 58, 71, 200 |
| | Broker cores | 4.34, 3.92, 3.63 | 5.47, 5.90, 5.01 |
| | Steal time, cores | 0.5, 0, 0 | 0.2, 0.2, 0.2 |
| | p99 of the cold 15 s | 999, 905, 778 | 696, 721, 815 |
| Rack killed | Stall, leader lost; kept | 438, 634; 439, 522 | 503, 443, 636; 395, 422, 610 |
| Rack paused | Stall, leader lost; kept | 978, 1355; 890, 1101 | 1020, 1932, 920; 1005, 942, 887 |
| 100 small brokers | Thousand records/s in the warm-up | 11, 9, 12 | 6, 6, 6 |
| | In the first phase | 120, 109, 127 | 73, 75, 75 |
| | In the second phase | 162, 160, 163 | 107, 131, 123 |
| | Its p50; p99 | 182, 237, 174; 1155, 1745, 2015 | 1090, 795, 819; 10617, 7242, 8127 |
| | Its broker cores | 21.3, 21.6, 21.5 | 15.4, 16.8, 15.4 |

| `few-topics` with Kafka's client, saturated for 60 s | 0.4 | Kafka |
|---|---|---|
| Thousand records/s | 606, 648, 627 | 488, 461, 569 |
| p99 | 1581, 1909, 1991 | 9372, 6652, 6357 |
| Broker cores | 2.85, 2.85, 2.90 | 6.33, 5.56, 7.40 |

Kafka's first run had 110 violations and 65,109 pending records, and a timeout ended it after its report. The violations were not read. An append waited 21 s there, and records expire after 5 s, so this is no evidence of loss in Kafka.

## Wrong guesses, and what did not run

- Phases of 10 s suggested that 180,000 records/s meet 25 ms. Over 60 s they do not, probably because the [disk slows down](tail-latency-causes.md). At 120,000 for 60 s, 51b5af13 had a p99 of 61, 30 and 64 ms on 4.6, 3.6 and 3.8 cores, with 7.7, 1.7 and 5.5 cores of steal time. Alternating with it, 0.3 had 71, 70 and 48 ms on 5.0, 4.7 and 5.2 cores, with 8.4, 7.0 and 1.6 stolen.
- A warm-up of 15 s is too short for 100 small brokers on these hosts, so their figures describe a cold start.
- The time ran out before 0.4's third rack faults, the 50 small brokers, 0.3 on `few-topics`, and the runs of both releases on three brokers. The last have [figures from earlier commits](cost-of-0.4.md).
