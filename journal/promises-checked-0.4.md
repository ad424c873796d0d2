# The promises of 0.4, as a model-run check found them

A model that wrote none of the changes ran these at a9480a87 (A) and 1afa7c97 (B). Later commits are not covered. Each run of real processes had four cores, which it shared with
the simulator and other work, at a host load of 50 to 70 on 32 cores. No run had a loss or a wrong answer, and none judged a time bound.

## Runs

| Run | Commit | Result |
|---|---|---|
| `bin/simulate --first-seed 940001 --seeds 1000` | A | No seed failed. |
| `bin/fault-suite`, seeds 411 and 412, 17 rounds each | A, B | No violation |
| `dev/audit-promises --seed 421 --rate 8000` | A | **`WRITERS_RECOVER` failed** (below). The other rules held for 2.5 million acknowledged records. |
| Two histories of native, Java and librdkafka clients under overlapping process, network, disk and membership faults, with a checker outside this repository | A, B | No violation. Appends waited up to 66 and 37 s, both from a kill of all brokers; further faults followed the first. |
| One such history with only planned changes | B | No violation |
| Topic churn with kills and pauses, twice | A | No violation and no exit |
| Three bursts of 20,000 creations (native, Kafka, `seglog bench`) on a default local cluster, at 5,000 records/s | A | No creation or append failed. They took 6.4, 4.4 and 6.8 s. |

## Promises

"Held" means that no run broke it.

| Promise | State |
|---|---|
| G1 | Held. Only the simulator checked fsync and unclean seals. |
| G2 | Held for the native, Java and librdkafka clients |
| G3 | Held |
| G4 | Held in the audit's shard outage and in the simulator |
| G5 | Held: no planned change failed an append. In the audit, a new broker had a segment 3.4 s after it joined. |
| G6 | Held for answers. Recovery within 20 s was missed in one audit. |
| Group commits and delivery, compaction, retention, trims, storage quotas | Held in the histories; all but retention also in the audit |
| Churn does not exhaust the heap | Held, far below the heap's limit |
| Gateway clients, shard recovery, the upgrade, logins, access rules, rate quotas, full brokers and disks, connectors, scale | Not checked |

## The audit's failure

Writers with timeouts of 1 and 3 s had no 2 s without a failure in three periods of 20 s: before the first fault, after `kill_all` and after `overlapping_kills`. They still got acknowledgements,
and recovered after each of the other 15 faults. The same seed with only those two faults then passed once on each release, on the same cores. Seconds until all writers recovered:

| | Start | `overlapping_kills` | `kill_all` |
|---|---|---|---|
| 0.3 | 8 | 16 | 16 |
| B | 16 | 10 | 14 |

Both are near the limit, and the first failure needed no fault, so a lack of CPU time is the likely cause. One pair of runs cannot exclude a small regression.

On c9129b48, seed 345 violated that rule eight times on an overloaded host, where the fair shares were also limiting. On an idle host, the same seed with all faults passed on 2c039482, with 4.2 million acknowledged records. Three shorter seeds
passed there both with and without fair shares. The overloaded run also had two unknown outcomes of Kafka's producer on the topic with a storage quota, which did not recur and are not explained.

## Heap under churn

Four brokers with 16 shards. Ten threads each created 60 topics, wrote them, read them through a new native, classic or KIP-848 group, committed, and deleted them. Kills and pauses of 1 to 7 s alternated.
The live heap is from a class histogram.

| | 128 MiB | 192 MiB with security |
|---|---|---|
| Topics; groups | 47,218; 787 | 31,139; 519 |
| Kills; pauses | 7; 7 | 5; 6 |
| Greatest sampled live heap, MiB | 27.5 | 29.6 |
| Live heap above `seglog_accounted_heap_bytes` after 65 idle seconds, MiB | 10.5 to 12.6 | 12.1 to 14.2 |
| The same on one broker at its start | 8.7 | 11.0 |
| `seglog_replication_fenced_ranges` per broker, at the end | 0 to 924 | 91 to 648 |
| Failed calls, all Kafka creations that timed out on a silent broker | 2 | 1 |

Fences accumulate with faults and did not fall while idle, as [memory-tree.md](memory-tree.md) expects. At 80 B each, the greatest count is 74 KB.
