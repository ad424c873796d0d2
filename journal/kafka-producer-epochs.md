# Renumbered batches of Kafka producers

## Problem

The fault suite found records of an idempotent Java producer stored twice. We first concluded that no broker could prevent this, and weakened
the history checker. That was wrong.

## Invariants

1. A batch is stored at most once.
2. A definite error is given only for a batch of which no copy is stored.
3. A new record on a healthy partition is not refused because of another partition.

The first two win a conflict. `KafkaProducerInvariantsTest` checks all three with models of both clients, and failed in 8 of its 12 cases on release 0.2. Four rules replace
those below where they differ:

| Rule | Bug |
|---|---|
| The search for a copy precedes every definite refusal. | [history-stored-but-policy-violation](bugs/history-stored-but-policy-violation.md) |
| Only a comparison times out, and its batch is then not stored. | [operator-quota-fails-stored-records](bugs/operator-quota-fails-stored-records.md) |
| The producer state has the epoch's greatest timestamp, and a newer record is no copy. | [history-quota-fails-other-topics](bugs/history-quota-fails-other-topics.md) |
| Five refusals exempt only the batches that were stored before them. | [kafka-duplicate-after-five-refusals](bugs/kafka-duplicate-after-five-refusals.md) |

## What the clients do

Both start a new producer epoch on their own, and give their unanswered batches sequences from 0.

| Client | Trigger | Renumbered |
|---|---|---|
| Java (`Sender.completeBatch`, `TransactionManager.handleFailedBatch`) | Any error for a batch that has reached `delivery.timeout.ms`, including a disconnect or request timeout that the client generates itself; also a sequence error | The other batches of that partition |
| librdkafka (`rd_kafka_idemp_drain_epoch_bump`) | A message timeout, a permanent error, or a sequence error for a pipelined batch | The batches of all partitions. Expired messages are dropped first, so batch boundaries change. |

The shortest history: batches 1 and 2 are stored, and the broker dies before it responds. The disconnect arrives just after the deadline of batch
1, which fails. Batch 2 goes to the new leader as epoch 1, sequence 0.

## Options

| Option | Outcome |
|---|---|
| Other error codes, or dropping queued copies at a disconnect | The history above has no response and no queued copy. |
| Fencing by epoch | Already done. It stops old copies that arrive late, not those stored earlier. |
| Store a batch only after the client has seen the previous response | The broker cannot know that without giving up pipelining. |
| Recognize the content, and acknowledge it with the old offset | A producer that got the response, changed its epoch because of another partition, and sends equal records with equal timestamps sends the same bytes. Its record would be acknowledged and lost. |
| **Recognize the content, store nothing, and fail the batch** | Chosen. It is correct in both histories: the record has an unknown outcome, and is stored once or not at all. |

The last option also needs no new replicated state, because a refusal changes nothing. The client drops the batch and starts another epoch, whose
first batch is checked in the same way.

## Finding the copy by a search (replaced)

A checksum per batch in the producer table would cost every append on three replicas, and would miss librdkafka's new boundaries. The leader reads
the log instead, only for the first batch of a higher epoch:

- It compares the first record. A producer's stored records are a prefix of its queue, so if any record of the batch is stored, the first is.
- The five retained batches are not enough. After a leader change, the Java client can get more than five later batches acknowledged while one is in
  flight to the old leader. The search starts at the record's timestamp, which for a new record is usually past the producer's last batch.
- An old copy can arrive during the search. The append therefore proceeds only if the producer's newest offset is still the one searched.

Equal records must not fail forever. Offsets that this connection has acknowledged are skipped, and after five refusals on one connection no batch
of the old epoch can be left.

Not covered: a copy that retention has deleted; one that is both outside the last five batches and 64 MiB past the start of the search; and the new
producer id that a client takes after 32,767 epochs.

`RenumberingProxy` makes both real clients renumber stored batches. With the check disabled, librdkafka's log read `first, second, third, second,
third, fourth`, and the Java client got offsets 3 and 4 for the records at 1 and 2.

## A feedback loop

The first version searched at every new epoch, and paused the connection meanwhile so that pipelined batches stayed in order. We assumed that new
epochs are rare. The promise audit's producer, with a 1 s delivery timeout and 128 partitions, then made no progress for two minutes on an
overloaded host. It changed its epoch 3,852 times in 100 s, against 33 before: one change starts a search on every partition, and the delay caused the
next timeout. Three changes were made together, after which it made progress after each of 11 faults:

- The leader caches the greatest timestamp of each epoch above 0. A newer first record needs no search. Producers in epoch 0 pay nothing.
- The connection keeps reading. A range runs one search per producer, and batches behind it get a retriable error.
- A first batch that is still pending after 100 to 200 ms gets a retriable timeout, so it does not hold other partitions' responses.

## No overtaking

The search failed in three ways. A copy outside its window was stored again. Nine batches could be unanswered across two silent leaders, because
five in flight is a limit per connection, so the escape after five refusals let one through. And the cached timestamp helps only while timestamps
increase: with event times, every new epoch scanned old segments, which caused the next timeout. The audit had missed this, because its timestamps
increased and it required only some progress within two minutes.

The cause is that the Java client sends new batches to a new leader while older ones are unanswered at the previous one. It resends a batch,
however, only once that is its oldest (`RecordAccumulator.shouldStopDrainBatchesForPartition`). A batch that arrives twice therefore proves that all
earlier ones are complete. `SequenceTracker` stores a Java batch only in an unbroken run that starts with such a batch, or with sequence 0, and asks
for a resend otherwise. Every stored batch that the client can still send is then among the five retained, and only those are read.

librdkafka needs no resend: it drains a partition after an error or a leader change (`rd_kafka_idemp_drain_toppar`). It had a sibling of the bug,
found by reading. If a batch times out at the broker and its four successors are acknowledged, its retry can be followed by four new batches, which
evict it. A batch behind a failed one is now reported as timed out even if it is stored. This also makes one acknowledgement prove that all earlier
offsets are complete, so a Java producer's new epoch on a healthy connection reads nothing, and the timestamp cache is gone. Other libraries are assumed to keep
at most five batches of a partition unanswered, as the protocol requires.

**A wrong guess:** that librdkafka never sends out of order, so that its extra retry before a sequence error was needed only for recreated topics.
With brokers paused at random, two of four producers of librdkafka 2.0.2 then stopped with a fatal error. Its debug log shows the new leader's thread
sending a batch in the millisecond in which the old leader's thread requeues the predecessor. The extra retry is back. In theory that race could also
put five batches ahead of a stored one; we saw no such case. Eight producers then sent a million records with event times through such pauses, with no fatal error,
duplicate or reordering. The race remains visible: librdkafka reported two stored records as delivered without an offset, because their successor had succeeded.

The audit, with event times and seven losses of a shard majority (`--seed 2`), on a real disk of a busy host, one run each:

| Brokers | Writers had recovered after a fault |
|---|---|
| Release 0.1 | Not within 20 s after any of the first four faults; some ranges made no progress for 20 s more. We ended the run. |
| No overtaking | After 4 to 10 s, with no violation in 2.4 million acknowledged Kafka records |

With four faults and seed 1, release 0.1 passed: its writers took up to 6 s instead of 2. The livelock depends on the timing and on the data to scan.

The whole audit of 14 faults passed at a load average of about 50, with every writer recovered within 6 s. At a load average above 100, where
its client threads waited 6 to 20 times as long as they ran, writers with short timeouts failed even before the first fault. One such run finished, and
violated only `WRITERS_RECOVER`.

### Removed copies

Retention, a trim or compaction can remove one of the five batches.

| Option | Outcome |
|---|---|
| Store the batch | A reader may have seen the first copy. |
| Always refuse it | librdkafka starts a new epoch on all partitions, so each quiet partition with a short retention would fail five batches of new records. |
| A timestamp or fingerprint in the producer state | It enlarges the 64-byte entry that every append touches on three replicas, and a fingerprint misses new batch boundaries. Not built. |
| **Refuse it for 10 minutes after the producer's last append** | Chosen. That is the least time for which any state is kept, and twice librdkafka's default delivery timeout. |

### Rolling upgrades

A leader of release 0.1 lets batches overtake, so a stored, unanswered batch can have left the five when its renumbered copy reaches an upgraded leader.

| Option | Outcome |
|---|---|
| Keep the search during upgrades | It brings the livelock back. |
| Refuse every new epoch on a connection without an acknowledgement | Exact, but one timeout then fails up to five batches on each quiet partition. |
| **Refuse a first record that is no newer than each of the five batches** | Chosen. It applies while a broker of release 0.1 is listed, and for 10 minutes afterwards. It is exact for timestamps that do not decrease, which is the default. |

A producer with event times keeps the window until the upgrade is complete. So does any batch that reaches a leader of release 0.1, which no other broker can check.

### The cost of a leader change

The resend waits for the client's backoff, which is 200 ms for a batch that was redirected before. One producer sent 1,800 records/s to a
partition whose leader changed about once a second. The figures are the median of each second's longest acknowledgement, in ms, for three runs
of 15 s. The host's load average was 60 in the first group and 100 in the second.

| Design | Runs |
|---|---|
| Release 0.1 | 81, 103, 109 |
| Resend request | 274, 332, 383 |
| The request's hint raises the leader epoch by one (commit "Stop Kafka batches from overtaking unanswered ones") | 475, 684, 1,499 |
| Release 0.1 again | 140, 143, 215 |
| **All hints are one epoch ahead, and the old leader announces what it redirects** (commit "Spare redirected Java batches the resend request") | 184, 216, and 369 in a run whose generator froze for 6 s |

**A wrong guess:** a higher epoch makes the client skip its backoff, so raising it in the resend request seemed free. But the client then ignored
the next real redirect, which named the same epoch, and waited for metadata with a growing backoff. Hints that are always one ahead keep increasing,
and a new leader's real epoch is never below them. The announcement tells the new leader that the batch is already a resend. In one run of about
19 moves, two batches still got a resend request. A failover has no announcement, and pays one round trip.

## Fewer new epochs

When a batch is refused, the pipelined ones behind it are out of order. Telling librdkafka so renumbers all its partitions, even without a timeout.
A batch whose predecessor failed on the same connection now gets a plain retriable error. If it returns without that predecessor, the gap is real,
and it gets the sequence error.

## Recreated topics

librdkafka keeps its sequence when a topic is recreated, and a sequence error for its oldest batch is fatal.

**A wrong guess:** answer `UNKNOWN_PRODUCER_ID`, from which it can recover. The test still failed fatally. It recovers only if that batch has had no
earlier error, and after a recreation there is always a redirect first.

Accepting any first sequence, as Kafka does, loses a batch whose pipelined successor arrives first. But librdkafka drains a partition after an error
and resends its oldest batch first. The broker therefore refuses once, and if the same batch comes back with no lower one before it, lets it
start the producer's state. This works with librdkafka 2.0.2 (in `ForeignClientsTest`) and 2.14.1 (by hand).

All libraries now get this treatment, also after their state expires, because aiokafka and franz-go do not recover from `UNKNOWN_PRODUCER_ID` (aiokafka 0.10 failed on release 0.1, and now continues). An
unknown library might resend out of order, so its batch from before the start of the state gets an unknown outcome instead of an acknowledgement.

## `acks=0`

Such a producer gets no redirect. As on Kafka, the broker closed the connection to make it refresh its metadata, which lost the refused batch and all
that followed it in the socket. Kafka moves leaders rarely; our balancer does so on a healthy cluster.

| Option | Outcome |
|---|---|
| Forward, and never close | The client keeps the old leader for up to `metadata.max.age.ms`, and loses batches when that broker stops. |
| **Forward, and close only the broker's direction** | Chosen. The client sees the end of the stream and refreshes, while the broker reads until the client closes. |

A graceful stop does the same for all connections. `KafkaFailoverTest` sends 3,000 records across moves and a stop, and lost some on release 0.1.
Forwarded batches can be stored after newer ones. A broker of release 0.1 refuses them, and a decommissioned broker exits without this step.
