# Transaction coordinator

## Problem

No exactly-once job could move to Seglog: after one failure, Flink stored 3,058 of 3,000 records, and Streams counted 5,000 of 2,000. Kafka's design keeps each id in
one partition of a log. Here that would be one shard, whose outage would hold the `read_committed` readers of healthy topics, against G4.
The rules are in [transactions.md](../docs/internals/formats/transactions.md).

## Decisions

These alternatives were rejected by reasoning or by a model of the protocol, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where an outcome is | A [register](registers.md) on three shards | One shard per id, or the first participant's: its outage holds other topics. Paxos per number with a commit watermark: an acceptor that loses an abort votes for commit. |
| Participants | Hints, and each resolves itself | Durable registration adds a serial write to each transaction. |
| Coordinator failover | Aborts nothing | An abort would lose Flink's precommitted records. |
| Timeouts | A participant passes its age to `resolveOutcome`, which fences | A timer at the coordinator needs a durable list of open transactions. A timeout stored in each range needs a register read before the first batch. |
| Old aborts | Pages that grow to 1,024 intervals | Immutable pages of 32: a producer that aborts 10 of 100 transactions a second would hold 190,000 registers for a week, and a lookup would read them in series. |
| Shards too full for a page | Refuse *commits* at 1,024 intervals | A refused abort would leave a timeout without effect. Consecutive aborts share an interval, so refusing commits bounds the value. |
| Quota | Acceptors count bytes per principal | A rate limit bounds nothing over 7 days. A count in a register of its own makes each new id contend on one key. |
| Pending offsets and native fetches | Return the committed offset | A retryable error would starve `fetchOffsets` on a busy Streams job, because a native fetch names whole topics. Native members deliver at least once anyway. |
| ListTransactions | Range leaders list, and the coordinator's hints remove duplicates | Hints alone are incomplete after a failover, and Flink's pooled naming would miss transactions. Listing idle ids too would scan every register. |
| Tests of limits | Real colliding names, and registers that the test moves to the last epoch or a full page | Settings that shrink the limits would be code that only tests use. |

## Wrong guesses

- **The shard's leader can end all pending offsets from its tick.** 32 producers committed 1,207 transactions a second into one group and topic, and the tick started at most
  1,024 checks. The entry would have grown to its limit. TxnOffsetCommit reads the register anyway, so its write now names the predecessors that have committed.
  That leaves one pending transaction per busy producer, and saves one Raft command per transaction.
- **A range can give a fenced version 1 producer the right error.** Its marker has the batches' epoch, so the range only sees a batch without a transaction. Clients treat
  `INVALID_TXN_STATE` differently from a fence, so the adapter reads the register after that refusal.
- **`add.partitions.to.txn.retry.backoff.ms=1` is all the tuning that Kafka needs.** With it, `dev/transaction-benchmark` gave Kafka 17 to 18 transactions a second with one producer and 537 to 611
  with 32, against 131 and 1,628 in an earlier measurement with another program. The client made no retry, and its Produce requests took 30 to 40 ms. Default socket buffers and
  `replica.fetch.wait.max.ms=5` did not help, in single runs on a busy host. The cause is [below](#independent-check), and the ratios of 17 and 7 are not a result. Against the earlier figures, they are 2.4 and 2.5.

## Measurements

The current figures are in [performance.md](../docs/operating/performance.md#release-04). A commit alone took 1.3 ms (p50) on a busy host. A profile with 32 producers had no method above 4%.
Not tried: sending an `accept` to only two acceptors, which would save a third of the Raft commands, but make reads repair more often.

`TransactionFaultTest` passed 306 seeds of late requests, moved coordinators and crashes. On real brokers, 16 producers ran through a kill and a pause of 8 s, and each record was read once.

## Independent check

A model-run check by a reader who wrote none of the code.

| Found | How | Fix |
|---|---|---|
| franz-go could not join a classic group: 3 of the 6 cases of its `TestTxnEtl` never got past `NOT_COORDINATOR`. | It sends ApiVersions 5. The refusal listed all APIs, which franz-go takes as final, so its first connections had no software name and got a gateway as coordinator. Its later, named ones were not forwarded. | The refusal lists only ApiVersions, as Kafka's does. |
| ListTransactions omitted an open transaction for good after one of its topics was deleted. | Reading: the hint named a lower broker that no longer had the range. | That broker must confirm the transaction, with one call per hinted range. Without any deduplication nothing could be hidden, but Java's admin client would report most transactions several times. |
| A late copy of a transaction's offsets moved it behind the producer's later pending transaction, and its commit then dropped the later offsets. | Reading. It needs an abort between the two, and a copy that passes the check of connections, so only a unit test shows it. | A write below a pending number of its producer is ignored. |
| A refused AddPartitionsToTxn still opened its other ranges, which held consumers until the timeout fenced the producer. | Reading | All topics are resolved first. A partition index that does not exist is still found only afterwards. |
| The benchmark's Kafka used version 1. | DescribeFeatures showed only `metadata.version`, because nothing had formatted the cluster. Records waited 54 ms of a 59 ms transaction in the producer's queue, whose backoff after `CONCURRENT_TRANSACTIONS` is 20 ms. | The benchmark upgrades the feature, and checks the producers' epochs. |

With version 2 and 15 s of warm-up on a busy host, Kafka still reached only 24 to 27 transactions a second with one producer. Its request log showed no single wait, but about ten serial steps of 2 to 7 ms
after only some hundred transactions. So 32 producers should warm it up first, on an idle host.

**Held.** Spring with both group protocols copied 4,000 records once, across rollbacks, a rebalance, and kills of the group's coordinator and of a job. Four KafkaJS producers ended 2,320 transactions across two kills and a pause of 9 s,
with no lost, torn, repeated or aborted record visible, and the right offsets. Three cases of librdkafka's suite failed by [the offset of `BEGIN`](range-transactions.md#the-offset-of-begin), which has since been removed.
`WireProducer` rightly keeps its connection after a resend request, because only clients that do so get one.

**Left as it is.** A native fetch that returns the committed offset while another is pending is not wrong: the pending one may still abort, and native members deliver at least once.
A group's session does not count offsets that only transactions have committed, so in an outage of the topic's shard it keeps its assignment, as for a range without an offset.

**Not checked:** recovery of two acceptor shards under open transactions.

## Late offsets on a former coordinator

`bin/fault-suite --seed 6101` reported a `LOST_COMMIT`: a stable fetch returned the offset of an earlier transaction of a librdkafka producer. The run keeps no trace of requests, so the cause is inferred.
The transaction was among the run's last, at the end of a partition, and an isolated broker had logged the producer's group 4 s earlier. The simulator gives the same wrong answer by these steps:

1. A version 1 TxnOffsetCommit is delayed at a coordinator that is cut off. The client repeats it on the next coordinator, commits, and sends its next transaction's offsets.
2. The partition heals. The late request reads the register, takes the number of the *next* transaction, and replaces that one's pending offset.

The wrong guess was that a broker can recognize an abandoned connection by its own newer ones. The newer connection is on another broker exactly when requests are late. A KafkaJS gateway had the same hole, and also read the number anew for each of its retries.

| Option | Result |
|---|---|
| The connection remembers the transaction's number, as for EndTxn | Rejected on paper. The group's connection never sees AddOffsetsToTxn, so librdkafka would repeat a request in every transaction, after 500 ms. |
| The shard keeps the first or the highest offset of a transaction | Rejected on paper. Both guess: a producer may send offsets twice, and may rewind. |
| Send times, as for plain commits | Rejected on paper. They order writes of one range, but a late request must also stay out of a transaction that writes other ranges. |
| The register numbers the connection that may send offsets | Chosen. A steady producer still needs only a read. |

It costs a register update for a producer's first offsets, and a repeated request after each change of connection. A version 1 abort costs one too, which closes the documented gap of a request that librdkafka has given up.
The connection number also orders two admitted writes of one transaction in the shard. The effect on throughput was not measured.

## Forged requests

`ForgedTransactionTest` sends every transactional request, and markers, with another tenant's producer id and epoch. All were refused while the transaction was open in the range. But a *plain* batch with that id, in a
range that the id had not written, was stored. The owner's first version 2 batch there had the same sequence, and was acknowledged as its retry, so its transaction would have committed without it.
Version 1 already refused a retry of a batch before the transaction, and both do now. A range cannot refuse the plain batch itself, because idempotent producers have random ids.

## The benchmark did not let Kafka warm up

Kafka's 533 transactions a second with 32 producers were a third of an earlier 1,628. Its brokers are CPU-bound, and after 50 s the C2 compiler was still their busiest thread.
These are single runs with 32 producers, three unpinned brokers and the client on four cores of a host with a load average of 34 to 94. Each column's time is that since the load began.

| System | 20 to 45 s | 45 to 80 s | 150 s |
|---|---|---|---|
| Kafka, Shenandoah, backoff of 1 ms (the benchmark's) | 125 | 122, 177 | 532 |
| Kafka, G1, 1 ms | 66, 259 | 255, 418, 434 | 339, at 125 s |
| Kafka, G1, 5 ms | 114 | 244, 502 | 513 |
| Seglog | 969 | 1,492, 1,655 | |

So a short warm-up gave Kafka a quarter of its rate and Seglog 60% of its own, and the default is now 150 s. The collector and the backoff did not change the final rate.
The warm ratio is about 3, also with one producer after 32: 246 against 84. The ratio of 6.7 on the idle host is not a result. Pinning and thread counts were not varied.
