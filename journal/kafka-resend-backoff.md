# The Java producer's backoff after a move

## Problem

With Kafka's Java client, `teams` on six brokers had an acknowledgement p99 of 108 to 120 ms at 6,000 records/s, and a p50 of 5 ms. The default `retry.backoff.ms` is 100.

The clients' warnings show the cause. The topics start scattered and gather for minutes, because moves have a budget. In a run of 25 s and 150,000 records, the 48 producers logged:

| Error | Count | Wait |
|---|---|---|
| A redirect by the old leader, with a leader hint | 1,397 | none |
| A [resend request](kafka-producer-epochs.md) by the new leader, without a hint | 3,330 | 100 ms |
| A sequence error behind one of those | 37 | |

One redirect makes a producer reload its metadata, from which it learns of all other moves. Its first batch for each of those partitions then reaches the new leader unannounced, and must be
sent twice. That is 2.2% of the records, so it sets the p99. With three brokers nothing had moved, and there was no such error.

## Options

| Option | Verdict |
|---|---|
| Store the batch without a resend | Not built. The broker cannot know that no earlier batch is unanswered at the old leader, so a renumbered copy could be stored twice. |
| Always add a hint, as 0.1 did | Each hint makes the client rebuild the metadata of all its partitions. With 15,600 of them, appends stalled for up to 17 s: see [move-cost.md](move-cost.md). |
| Move less | Gathering is what makes the links dense. A failover or a new broker would still cause the backoff. |
| **Add the hint if the producer has few partitions** | Chosen. |

A broker sees only its own connection, so it multiplies that connection's partitions by the broker count, and allows 10,000. That limit lies between the two measured sizes, 1,200 and 15,600,
and was not tuned. The product overestimates a gathered producer in a large cluster, which therefore keeps the backoff. Its topics start gathered there, so it sees few moves.

## Result

`teams` without readers on six brokers of an idle 32-core AMD host, one phase of 5 s each. The new build also has [the new pacing](load-pacing.md), which raises the p50.

| Records/s | 0.3: p50; p99, ms | New |
|---|---|---|
| 6,000 | 5.5; 113.7 | 8.4; 22.9 |
| 60,000 | 14.3; 129.5 | 18.8; 49.2 |

At 60,000 the clients used 19 of their 20 cores. With readers they used 15 at 6,000 records/s, and the p99 was 39 to 44 ms. The target of 25 ms is shown only for the first row.
