# Append options, and a pure sequence validator

## Problem

Seven of the twelve methods of `AppendListener` were no results: they steered deduplication, queueing and placement, and two could withdraw an append without any result.
Five Kafka classes implemented it, two as decorators in which a default method hid each omission. Transactions and a new replication link would both have had to follow that.

## Decision

- `AppendOptions` is an immutable record. A native connection creates one, and a Kafka batch one per attempt.
- `SequenceValidator` maps a batch, its options and the producer table to a sealed `SequenceDecision`. The usual decisions are constants.
- A comparison of records is a *result*, `onComparisonRequired`. The guard appends again with a verdict, which holds while the producer's newest offset is the same.
- `ComparingListener` forwards all results once, for both guards.
- A forwarded batch carries its order and its duplicate check, so a leader treats it like a local one. Before, a gap made the forwarding broker redirect its client.

| Other option | Why not |
|---|---|
| A callback in the options, which decides inside the writer | It only renames the hook, and the validator is not pure. |
| All inputs of the epoch check in the options | It covers the usual case, but not a comparison that finished too late for its request, nor reused sequences. |
| Appending the decided batch like any other | While the wait queue drains, it would follow its own successors. An append with a verdict therefore goes to the front. |

A listener that appends during a transfer from the wait queue used to start a nested transfer. With an inline verdict per new epoch, the stack would grow with the queue, so the
running transfer now continues instead.

**The transaction check** belongs at the top of `ActiveSegment.tryAppend`, before `SequenceValidator`, because the duplicate of an ended transaction's batch must be refused.
It can be a second pure function over the range's transaction table, with its inputs in `AppendOptions`. Markers can enter at `replicateBatch`, past admission and record rules.

## The missing forwards of `EpochGuard.GuardedAppend`

It forwarded neither `maySkipSequences` nor `onAppendUncommitted` nor `getWriterKey`. None was reachable as a bug: its delegate was always an `AppendGroup`, which had the defaults
of the first two, and the same key for a batch with a producer id. The neighboring defect was reachable: a batch with an epoch above 0 bypassed forwarding altogether, so a gateway
would have refused it for good. `GatewayProduceTest.leaderRefusesRenumberedCopyAndStoresOtherRecordsOfNewEpoch` covers that.

## Cost

Three brokers and the generator on four shared cores of a busy host, alternating:

```sh
bin/seglog bench --brokers 3 --shards 4 --memory-per-broker 1GiB --workload few-topics --rate 20000 --warmup 20s --duration 15s
```

| Broker CPU per native record, in microseconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.3 | 52.9 | 51.7 | 54.0 |
| With this change (4c8b2cf8) | 50.5 | 52.4 | 53.6 |

That cannot resolve less than about 3%. `SequenceValidatorTest.allocatesNothingForNextBatch` checks the allocation.

## LZ4 frames

The library's stream allocates twice the maximum block size of a frame, so `Lz4Frames` now reads every header itself. Only a walk over a block's sequences finds a match offset
of 0, and it also gives the size of the output. Thread CPU time of `BatchValidator` in nanoseconds per record of 500 bytes with about one match per field, three alternating runs:

| Maximum block size, records per batch | 0.3 | Now |
|---|---|---|
| 64 KiB, 1 | 1,147 to 1,414 | 1,614 to 1,726 |
| 64 KiB, 100 | 480 to 525 | 825 to 895 |
| 64 KiB, 1,000 | 485 to 512 | 771 to 915 |
| 4 MiB, 1 | 889,000 to 977,000, and 8.4 MB | 1,452 to 1,591, and 3.6 KB |
| 4 MiB, 100 | 9,225 to 10,231 | 779 to 854 |
| 4 MiB, 1,000 | 1,298 to 1,376 | 748 to 814 |

The check thus costs the leader about 0.35 microseconds per LZ4 record of that kind. Searching for two zero bytes first was rejected on reading: record headers contain such pairs.
Of 60,000 frames with one damaged byte, 0.3 and the new reader read the same 45,526, with the same values.
