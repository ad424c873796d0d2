# Replicated registers

## Problem

A transaction's outcome and a principal's rules belong to no topic. If one shard held them, its outage would hold the readers of
healthy topics. They need a linearizable value that survives any one shard. The rules are in
[registers.md](../docs/internals/formats/registers.md). A random-search model of one key came first; it had no scans, no second key and
no second recovery.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | One new `Operation` through the shard router | Own messages would repeat its batching, relays, retries and the check that keeps clients out. |
| Ballot counter | Advances with the clock | With a plain counter, a new proposer learns the promise from a refusal: 3 rounds, not 2. Any purge also raises the floor for every new key. |
| Concurrent updates of one proposer | Composed in one round | One round each gives 601 updates/s on a key; composed, 19,248. |
| One refusal, one grant, one silent acceptor | Wait 10 ms, then retry | Waiting for the third adds a timeout while a shard is down. Retrying at once reruns the function although the round usually succeeds. |
| Unit of a rebuild | One interval | With the whole shard, two recovered shards at distance 2 would block five intervals instead of one. |
| Name of a generation | Its founding term | Two recoveries on different sides of a partition can have the same number. |
| Two acceptors lose data | Rebuild from the survivor; `--accept-data-loss` covers it | A second consent, `acceptLoss`, came first; see [the check](#independent-check). |
| Limits in the log | In each register command | A field of every `CommandBatch` would cost clusters that use no register. |
| Checker | A new search over compare-and-set steps | `LinearizabilityChecker` knows only creations and deletions of a topic id. |

**Open:** in a small cluster, the loss of most brokers hits every shard, so the loss of two acceptors is the usual recovery, and it discards
all registers although the survivors have nearly current copies. That is right for transaction outcomes. Credentials may prefer the stale
copy. `shard recover` lists transactional ids in its `possible_losses`, and a missing one means an unknown outcome.

## Wrong guesses

- **An `accept` below the acceptor's sequence can always be granted,** because a later sequence of the ballot proves that the value was chosen. That keeps a
  read from preempting a busy writer, but the model refused it, and the refusal was needed. Seed 377 read a deleted value: a lagging
  acceptor returned the value, the second had just purged the tombstone, and the third granted the write-back. 2 of 2,850 seeds failed.
  The grant stays, and a read now uses an identity update whenever only one reply has a version (`doesNotReadDeletedValueAcrossPurge`).
- **After an accepted loss, only the rebuilt shard's floor has to rise.** The survivor accepted a proposer's cached ballot, and the retry
  then chose a value that was computed from the lost one. The survivor's floor now rises too.
- **A failed update has no effect if its error is definite.** A test expected that, but one acceptor had kept the value and a later
  rebuild chose it. The API says so now.
- **Two contending proposers need fewer than 6 commands per update.** They alternate, and each update then takes a refused `accept`, a
  `prepare` and an `accept`: up to 9.

## Cost

`RegisterCostTest`, in simulated time: 6 brokers, 3 shards, 0.05 to 0.3 ms per message, 0.1 to 1 ms per disk operation, values of 100 bytes.
Each caller waits for its update. A round is one round trip with one Raft commit on each of three shards, in parallel.

| Proposers | Callers | Keys | Updates/s | Commands per update | Rounds per update | p50 | p99 | Maximum |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 601 | 3.00 | 1 | 1.6 ms | 2.9 ms | 3.5 ms |
| 1 | 32 | 32 | 16,416 | 3.01 | 1 | 1.9 ms | 3.1 ms | 4.0 ms |
| 1 | 32 | 1 | 19,248 | 0.09 | 1/32 | 1.6 ms | 2.9 ms | 3.5 ms |
| 2 | 2 | 1 | 390 | 8.41 | 2.8 | 5.2 ms | 14 ms | 15 ms |
| 6 | 6 | 1 | 354 | 10.24 | 3.4 | 5.4 ms | 241 ms | 980 ms |

Contention is unfair: a proposer that has lost several times backs off longer than one that has just won. A busy key should have one proposer.
With one shard down, every operation takes the same number of round trips (`RegisterClientTest`).

| Entries with 100 bytes | Apply, with encoding and parsing | Heap each (counted: 545 B) | Capture | Encode | Decode |
|---|---|---|---|---|---|
| 100,000 | 16 µs | 472 B | 77 ms | 0.2 s | 0.2 s |
| 1,000,000 | 17 µs | 424 B | 363 ms | 1.6 s | 4.6 s |

These are single runs on an overloaded machine. Capture and decoding run on the control loop, as for the rest of a snapshot, so a million
entries in one shard stall it noticeably. `metadata.shard.max.register.bytes` therefore keeps a shard below half a million. With round trips of 2 ms, a rebuild takes 1.2 s for 2,000 keys and 3.3 s for 20,000, of
which 1 s is the wait for the first tick.

A cluster that uses no register pays nothing: three idle clusters had the same trace hash before and after the change.

## Verification

| Check | Seeds | Violations |
|---|---|---|
| `RegisterSchedule`: no Raft, up to 20 recoveries a seed | 20,000 | 0 |
| Whole brokers under the fault injector and a stale majority | 1,680 | 0 |
| 12 brokers, outage or partition and then recovery of each shard | 90 | 0 |

Random schedules found seven of the model's nine mutations at seed 1, the kept floor at seed 3, and the copying rebuild only at seed 668.
`LateAcceptSchedule` therefore scripts that order.

## Independent check

A model-run check by a reader who wrote none of the code.

**A second consent blocked clusters that had no register.** After two neighbors were recovered, their leaders logged a loss and refused
the interval until `acceptLoss`, which had no command. Three rules were possible:

| Rule | Verdict |
|---|---|
| Add a command and a line in the status | It asks a question with one answer: the old voters have discarded their logs by then. |
| Continue by itself only if no register was ever used | No survivor can prove that, and used clusters would still need the command. |
| `shard recover --accept-data-loss` is the consent | Chosen. It deletes an operation, a flag, a backoff and an error code. |

The path had never run under load. `RegisterSchedule` now recovers two or three neighbors as its callers start, so that no value is lost
and the whole history must be linearizable. Merely dropping the consent failed 6 of 2,505 seeds with two losses, 22 of 4,963 with three,
and 3 of 2,370 with one.

| Defect | Fix |
|---|---|
| `REBUILDING` from a peer's earlier, unfinished generation counted as a second loss, and later replies of the single survivor were compared with no generation. | A shard records its own generation first. Rule 12 covers refusals, and all later calls of the attempt. |
| A rebuilding peer ignored `record_generation`, so it could finish first and form a quorum with the sender's earlier generation. Found by reading. | It records the generation and still refuses. |
| The identity update on a single survivor was a vote with a ballot that no quorum had promised. From a superseded leader, it overwrote a value that the other two had chosen: 4 of 3,993 seeds after the first two fixes. | The survivor gets only a `prepare`, and its version is copied. That is safe here, because every quorum contains the survivor. |

A wrong guess: the remaining failures looked like an earlier generation of a third lost acceptor, which would have been a documented limit.
They stayed with that generation stopped, and a trace showed the third defect. Afterwards, 8,441 seeds with two losses and 7,943 with three had no violation.

By reading, ballots are unique across restarts (a random 63-bit incarnation), and `RegisterHistory` rejects stale reads and lost updates, as
its table and the nine mutations show. It does not notice a function that is applied twice, which the API permits.

On four real brokers, all three shards were recovered, 7 s apart: no log mentioned a register, no shard command followed in 10 idle seconds,
and a native client's read, `prepare`, `record_generation` and `finish_rebuild` got `NOT_AUTHORIZED`. A full shard and a new leader during
a rebuild have one test without Raft, with 300 keys. Snapshots during a rebuild are tested only on the table.
