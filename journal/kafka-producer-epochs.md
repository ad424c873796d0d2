# Renumbered batches of Kafka producers

## Problem

The fault suite found records of an idempotent Java producer stored twice. We first concluded that no broker could prevent this, and weakened
the history checker. That was wrong.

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

## Finding the copy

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
