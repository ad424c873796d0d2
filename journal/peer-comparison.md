# Measuring against Kafka and Pulsar

## Problem

The aims are ratios, so all systems must run on the same cores under the same verifying generator. The results are in
[docs/comparison.md](../docs/comparison.md), and every phase of every rate search is in [peer-comparison.csv](peer-comparison.csv).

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
