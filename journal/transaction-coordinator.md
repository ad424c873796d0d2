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
- **`add.partitions.to.txn.retry.backoff.ms=1` is all the tuning that Kafka needs.** With it, `bin/transaction-benchmark` gave Kafka 17 to 18 transactions a second with one producer and 537 to 611
  with 32, against 131 and 1,628 in an earlier measurement with another program. The client made no retry, and its Produce requests took 30 to 40 ms. Default socket buffers and
  `replica.fetch.wait.max.ms=5` did not help, in single runs on a busy host. The cause is not traced, so the ratios of 17 and 7 are not a result. Against the earlier figures, they are 2.4 and 2.5.

## Measurements

The current figures are in [transactions.md](../docs/using/transactions.md#speed). A commit alone took 1.3 ms (p50) on a busy host. A profile with 32 producers had no method above 4%.
Not tried: sending an `accept` to only two acceptors, which would save a third of the Raft commands, but make reads repair more often.

`TransactionFaultTest` passed 306 seeds of late requests, moved coordinators and crashes. On real brokers, 16 producers ran through a kill and a pause of 8 s, and each record was read once.
