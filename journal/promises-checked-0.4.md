# The promises of 0.4, as a model-run check found them

A model that wrote none of the product listed the promises of the requirements, the README and `docs/`, read the checkers, and recorded real clients under load and faults.
It found **one wrong answer, in transactional offsets, which is fixed.** The runs are from 5f230d8f (A), and from the fix (B), whose broker code is that of 9f6f21ff. Their brokers differ only in TxnOffsetCommit and its pending offsets.
Each cluster had 12 cores of a host with a load average of 45 to 100 on 32 cores, and only the scenario judged a latency.

## Runs

The suite and the audit ran nine brokers, and split two shards during each fault. "Secured" is TLS with `metadata.relay.min.brokers=2` and `data.loops=2`. It omits the three partitions, and has
`datacenter_then_broker_loss` twice.

| Run | Commit | Faults; splits | Acknowledged appends | Result |
|---|---|---|---|---|
| `bin/fault-suite --seed 6101` | A | 19; 38 | 411,122, and 6,397 transactions | **`LOST_COMMIT`** in the last round, so there was no final read |
| `dev/audit-promises --seed 6102 --rate 15000` | A | 19; 38 | 3,360,376 | No violation |
| `dev/audit-promises --seed 6103 --rate 10000`, secured | A | 17; 34 | 3,366,683 | No violation |
| `bin/fault-suite --seed 6101` | B | 19; 38 | 490,662, and 3,178 transactions | No violation |
| `bin/fault-suite --seed 6104`, secured | B | 17; 34 | 513,134, and 4,875 transactions | No violation |
| `bin/fault-suite --seed 6106 --clients transactions --workloads 12 --faults partition,pause` | B | 6; 12 | 4,751 transactions | No violation |
| Native, Java and librdkafka clients on six brokers under overlapping faults, with a checker outside this repository | B | 23; 0 | 101,888 | No violation. An append waited up to 14 s. |
| `bin/scenario splits:8s growth:32s --brokers 6 --shards 4 --rate 3000` | B | 0; 4 | Not counted | All targets met |

Two further runs of the suite were stopped early to change the build, and were not checked. Seed 6101 committed half as many transactions at B. The suite aborts 40% of them,
and librdkafka now waits 500 ms after each abort with offsets; the host was also busier, and the two causes were not separated.

## Promises

"Held" means that no run broke it. A rule's count is its checks in both audits, which ran only at A.

| Promise | State | Check |
|---|---|---|
| G1: an acknowledged record survives | Held for kills of all brokers, and empty, old and damaged disks | `ACKNOWLEDGED_RECORD_IS_AT_ITS_OFFSET` 6.7 million; the suite's final reads |
| G1: two disks have synced it | Not checked: a kill keeps the page cache | See the [power losses](power-losses-0.4.md). |
| G2: one order without gaps, for every reader | Held | `READ_HAS_NO_GAP` 5.4 million polls; `READ_MATCHES_FINAL_LOG` 5.5 million, with 46.7 million records; `WRITER_ORDER_IS_PRESERVED` 6.5 million |
| G2: a timed-out append is stored at most once, and a refused one never | Held | `RECORD_IS_STORED_ONCE` 6.5 million, with 180,000 unknown outcomes; `REFUSED_RECORD_IS_ABSENT` 110,213 |
| G3: topic changes are linearizable | Held | `TOPIC_IS_LINEARIZABLE` 31,915; the suite's checker |
| G4: other shards' topics keep running, and failures are retryable | Held | One outage of a shard per audit, with progress required on 7 and 25 other shards. No failure was permanent. |
| G5: a new broker gets segments within 30 s, and no data moves | Held: after 3.9 and 4.2 s | `JOIN_MOVES_NO_DATA` 2,428 |
| G5: adding a broker or splitting a shard fails no append | Held. The longest append took 91 ms. | `bin/scenario`. Removals ran only beside other faults or splits, without this check. |
| G6: no wrong answer after a fault | **Broken at A**, as below. Held at B. | All rules; `END_OFFSET_IS_CURRENT` 34,094; `SEARCH_FINDS_FIRST_MATCH` 5,258 |
| Writers recover | Held: within 10 s after each of 36 faults | `WRITERS_RECOVER` |
| Appends and reads continue in a data center outage, and after a later failure of one more broker | Held | Progress on every range in each `datacenter_then_broker_loss` |
| Two failures within 2 s cost only time | Held | `datacenter_and_broker_loss`, once per run |
| A split happens once, and keeps topics, offsets and transactions | Held | One more shard per request, one owner per hash, and all other rules |
| A transaction's records are atomic, aborted ones are hidden, and none hangs | Held for Java (version 2) and librdkafka (version 1) | The suite's `TransactionHistory` |
| Offsets commit with their transaction | **Broken at A** for version 1. Held at B. | 4,337 stable fetches at B |
| Group commits are durable and fenced, and delivery skips nothing | Held for native, classic and KIP-848 members | `COMMITTED_OFFSET_IS_CURRENT` 22,201; `STALE_MEMBER_CANNOT_COMMIT` 136,987; `GROUP_SKIPS_NO_RECORD` 137,249 |
| Compaction keeps latest values and tombstones | Held | `SKIPPED_RECORD_IS_SUPERSEDED` 10.1 million; `SCAN_INCLUDES_TOMBSTONES` 176,472 |
| Trims and retention remove only what they may | Held | `START_OFFSET_REFLECTS_TRIMS` 5,003; the suite for retention |
| A storage quota stores no refused record, and affects no other topic | Held. Its overshoot is not checked. | 48,238 refusals |
| The guarantees hold with TLS, relays and two data loops | Held | The secured runs |
| The time bounds of failovers; fair shares; degraded brokers | Not checked | |
| Gateway clients, connectors, passwords and tokens, denials, rate quotas, caps | Not checked | |
| Unclean seals, shard backup and recovery, automatic splits, full disks and heaps, the upgrade | Not checked | |
| The three failures at scale, Kubernetes, monitoring, the command line | Not checked | |

## The wrong answer

After a partition of a data center, a stable offset fetch returned the offset of transaction 10547, although transaction 10887 of the same librdkafka producer had committed a later one.
A TxnOffsetCommit that waited on the isolated coordinator can join the producer's next transaction. Two simulator tests gave that answer; the run itself has no trace of requests.

The first fix (9b9d79c4) refused a request after a register read of over 1 s, or on a closed connection. It left a request that the network delays, and was reverted.
[The register now numbers the connection](transaction-coordinator.md#late-offsets-on-a-former-coordinator). The checking model read that change, and found no hole, apart from the documented one of KafkaJS.
A seed does not fix the timing, so the passing run at B is weak evidence, and `LateVersion1RequestTest` is the strong one.

## What the tools lacked

No history of real processes had a split, or a second failure in an outage, and transactions ran neither with TLS nor with relays or two loops. The suite and the audit now share all of that.

| Planted bug | Result |
|---|---|
| A split drops the committed offsets of the moved topics | 24 violations of `COMMITTED_OFFSET_IS_CURRENT`, and 19 of `STALE_MEMBER_CANNOT_COMMIT` (seed 5003) |
| A sole follower's fence is no quorum | Two ranges stalled for 2 minutes in `datacenter_then_broker_loss` (seed 5006). Without the bug, that seed passed once the suite repeated its offset fetches, as below. |
| Altered shard maps | `ConcurrentSplitsTest` |

The trial runs had two cores of the overloaded host, and failed in three other ways:

- With TLS, six brokers needed 25 s to restart and handshakes took over 1.5 s, so appends exceeded their 60 s after `kill_all`. `WRITERS_RECOVER` failed there too, also before any fault.
- An offset fetch of Kafka's admin client took its whole 2 minutes while three of six brokers were down. By the code of both sides, brokers then list dead ones, and the client looks a coordinator up again only if it is not listed.
- Another did so with two paused brokers, each of which costs 30 s per attempt. Its exact course is **not explained.** A shorter request timeout was a wrong guess. The suite now repeats calls of 10 s within the same 2 minutes, and both cases are known issues.

The checkers still do not detect a listing that has a topic twice, an open transaction that outlasts its timeout but ends before the final read, or a quota that refuses too late.

## Earlier failures of the audit

**`WRITERS_RECOVER`** failed three times on a9480a87 (seed 421, four shared cores), and eight times on c9129b48 (seed 345, six saturated cores), each time also before any fault. It cannot be a wrong answer: it counts only retryable failures
of writers with timeouts of 1 and 3 s, and the rules for their records held. On those cores, 0.3 needed 8 to 16 s and 0.4 10 to 16 s. With 12 cores the rule held. What fair shares added on the saturated host is not separated.

**Two unknown outcomes** of Kafka's producer on the topic with a quota, in seed 345, cannot be wrong answers either. They claim nothing, and `RECORD_IS_STORED_ONCE` held. A quota's refusal on one partition makes the producer
renumber the batches of all. `EpochGuard` then refuses a batch that may be stored, also if a trim has removed what it would compare, and that topic is trimmed every 400 ms. The two audits above had 339 such outcomes, each after a failure on the same range.
The audit accepts only those, which is stricter than the [documented behavior](../docs/using/kafka-compatibility.md#timeouts-of-idempotent-producers). The old run's logs are gone, so its cause is inferred. The rule is unchanged.

## Heap under churn

These figures are from a9480a87. Four brokers with 16 shards. Ten threads each created 60 topics, wrote them, read them through a new native, classic or KIP-848 group, committed, and deleted them. Kills and pauses of 1 to 7 s alternated.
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
