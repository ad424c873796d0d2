# Usage rankings, storage quotas and topic defaults

## Problem

In an operator's trial, one topic filled the disks and another team's appends failed. No command, metric or log named the 20 MB/s producer or
the 300 MB topic. No place has the answer: a topic's sealed bytes are in its shard, its active bytes are at its range leaders, and its reads are at
any replica. A team's topics are in every shard. The design forbids a controller, state that grows with the cluster's topic count on one broker, and
a dependency between shards (G4).

## Rankings

Only the last option was built. The others have calculated numbers.

| Option | Cost | Verdict |
|---|---|---|
| Leaders report to the shards continuously | Up to 4,000 x 512 links that carry messages without any query | No |
| Each broker sends its whole table on a query | Up to 5 million rows, about 250 MB, to one broker | No |
| Labels on each broker's `/metrics` | Series grow with the brokers, and the sum of per-broker top lists is only a lower bound | No |
| Each broker sends its top 200, and then its part of the candidates | At most 600 rows per table and message; nothing without a query | Chosen |

A topic that is spread thinly over many brokers can miss every top list. Each truncation therefore adds its cutoff to a bound, and the report is marked
approximate if that bound exceeds the last listed figure. The bound is loose in a large cluster, because it assumes that a topic has a part on every
broker. Above 64 brokers, a query passes through about the square root of their number as relays.

Rates use two counters in the range object, and a list of the ranges with traffic that one timer rotates every 5 s. The rate that load balancing
keeps was no substitute: it is smoothed over 1.5 s, restarts when a range moves, and does not exist for reads.

### Runs

`dev/check-usage`: 6 one-core brokers and the generator on one 8-vCPU host, every topic written, Zipf 1.0 at 5,000 records/s of 2,000 bytes, segments of
1 MiB. Times are those of five whole `seglog usage` commands, of which the JVM's start takes about a second. Batch headers explain 3% of each size error.

| Build | Topics | Time | Worst size error | Overshoot at 20 MB/s |
|---|---|---|---|---|
| First | 100,000 | 1.2 to 1.8 s | 7.7% | 16 to 38 MB |
| First | 400,000 | 2.1 s; the second command lacked two brokers | 2.9% | not reached |
| "Sum usage in place, and repeat only truncated tables" | 100,000 | 1.1 to 1.4 s | 2.9% | 6 to 28 MB |
| The same | 400,000 | 1.3 to 1.9 s | 16.9% | 50, 66 and 209 MB |
| "Look usage candidates up by name, and keep a quota's suspicion" | 100,000 | 1.1 to 1.6 s | 2.9% | 7 to 29 MB |
| The same | 400,000 | 1.2 to 1.5 s, and once 2.3 s | 3.0% | 30 to 44 MB |

- The first build made a protobuf message for each topic and range, and repeated all work in the second round. That looked harmless for an
  administrative path, but with 67,000 active ranges per broker it exceeded the timeout of 1.5 s.
- The errors of 7.7% and 16.9% fit one segment that was sealed between the readings of its shard and of its leader. The second round now looks its
  candidates up instead of scanning, which shortens that interval. It does not close it: that would need the epoch of every range from both sides.
- The overshoot of 209 MB came while three more queries ran and brokers missed the timeout; the one that was inspected had spent 2 s in full collections.
  Each incomplete check also restarted the confirmation, which was a defect. The next run had neither those queries nor the defect, so the gain of the fix
  alone is not known.

| Cost | Before, or without a quota | After, or with one |
|---|---|---|
| Broker CPU per record, `many-topics` at 30,000/s, alternating | 97.0, 86.3, 81.7 us | 91.3, 79.5, 81.3 us |
| Acknowledgement p99 in those runs | 22.1, 15.1, 14.1 ms | 16.5, 13.8, 15.2 ms |
| Packets/s per idle broker, 81 brokers | 29.0, 29.0, 29.2 | 30.7, 30.7, 30.6 |
| CPU per idle broker | 17.5, 14.9, 15.0 ms/s | 14.1, 15.2, 17.4 ms/s |

The CPU differences are below the host's drift. Without a quota, an unsecured idle broker has no new timer or message. No cluster of 1,000 was run.

## Quotas

| Option | Verdict |
|---|---|
| Each shard enforces 1/N of a quota | A team with one large topic could use only 1/512 of it. |
| One shard owns a prefix and leases bytes to leaders | Exact, but its outage stops topics of other shards, against G4. |
| Brokers gossip their sum for each prefix | Brokers x quotas values that change constantly. |
| One broker repeats the usage query for the quotas, and passes on which are reached | Chosen. Overshoot is the price. |

The measuring broker is no controller: it has no durable state, two at once do no harm, and without one the last result stays in force.

- A missing answer makes a sum a lower bound. Refusing on doubt would let a dead shard block other shards' topics, and trusting the bound at once would
  open the quota at each failover. Results are therefore kept for ten incomplete checks.
- A seal between two brokers' answers can count a segment twice, so a refusal needs two measurements. The second starts at once.
- The check follows deduplication, so a retry of a stored batch is still acknowledged and a refusal is definite. It precedes the admission of a new
  producer, or refused batches would count toward a limit that other teams share.
- A trim alone would free nothing: a refused team never fills its active segment, and a segment that was sealed below the start offset
  stayed until its retention. At the quota, a leader now seals a segment that is wholly trimmed or above `retention.bytes`, and the seal deletes the former.
  Sealing every segment of a refused team was rejected, because a team that hovers at its quota would create a segment per range every few seconds.
- Kafka has no error for this. `POLICY_VIOLATION` is not retried, carries a message, and leaves the Java producer usable.

## Where quotas and defaults are stored

A shard would be special, and would be needed to change a quota. Security files need an edit on every host, and do not exist in an unsecured cluster. Gossip
already has anti-entropy, a hint file and a write to two disks, so each setting is a last-writer-wins entry there. Release 0.1 would drop the entries and
disagree on the checksum for good, so a change is refused until every broker is upgraded.

A default is copied into a topic when it is created. Live defaults, as in Kafka, would need a command in every shard, and one mistyped `retention.ms` would delete
records in the whole cluster.
