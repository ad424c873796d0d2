# Compaction

## Problem

Distributed Kafka Connect, MirrorMaker 2 and stateful Streams jobs failed at startup on `cleanup.policy=compact`. Segments are immutable, have
independent replicas, and every layer from the store to the consumer assumed dense offsets. Compaction had to cost other topics nothing.

## Decisions

| Question | Chosen | Rejected, on paper unless it has numbers |
|---|---|---|
| Gaps | Batches still cover every offset, and only records are missing. The store, repair, scrub and replication needed one change: a batch spans `lastOffsetDelta + 1` offsets. | Real gaps between batches: every density check would weaken, for all topics. Keeping each original batch: 61 bytes per dead batch for ever. |
| Identity of an output | A negative epoch from a counter in the range. Keys, files and requests keep their formats. | A generation in `SegmentId`: a new store format and 4 more bytes everywhere. |
| Who compacts | One broker, which writes three replicas. | Each replica by itself, as Kafka does: three times the CPU, and replicas that differ cannot repair each other. |
| Index | Whole keys in pages, behind 8-byte slots. | 128-bit hashes: smaller for long keys, but a collision deletes a record, and a hash that resists chosen keys is slow. |
| Second read | The index ends as one bit per dirty offset. Dirty records need no second lookup, and batches without a survivor are not read again. | Looking each key up twice. |
| Tombstone age | One mark per range: an offset, and the time since which everything below it is clean. A tombstone lives one to two retentions. | The segment's time: each merge would renew it, so a busy range would never lose a tombstone. |
| Retained batches of producers | A pass stops before them, for 10 minutes after the producer's last append. | Copying them unchanged: they keep superseded values, so removing a later tombstone would bring a key back unless a second offset tracked them. |
| Retention of merged segments | Only seal times in one fixed interval, a tenth of `retention.ms`, are merged. | No limit: a windowed changelog would be merged with new data for ever, and never expire. |

## Replaced segments

A broker that misses a deletion notice still has a value whose tombstone may be gone. It could serve it from its last sealed segments, from its cached segment listing, or, as a
deposed leader, from a segment that it believes to be active. `CompactionTest` reproduces all three, the last with an isolated and with a paused leader.

| Option | Assessment |
|---|---|
| Bypass both caches for a compacted topic | The first version. A follower learns of a new policy only at its next segment, and a deposed leader never. It also cost a shard read per Kafka fetch. |
| Remove tombstones once every deletion is acknowledged | Not built. One dead broker would keep them all, and the shard would have to store the pending deletions. |
| Confirm leadership at each subscription | Not built. A Kafka consumer seeks within its session, and a stampede would add a round trip per range. |
| **A read lease of 5 s for all topics, and 15 s more for each tombstone** | Chosen. It needs no message. It depends on clock rates, as `delete.retention.ms` does, and on a leader noticing silent followers within 5 s (1.5 s by default). |

The cost is one shard read per 5 s for a Kafka reader that is behind. While a shard is down, such a reader stops after 5 s instead of at the end of its segment.

## Wrong guesses

- **Gaps after a batch's last record.** The first version let a batch span the gap up to the next one. That is valid, but a client that continues after its last *record* gets the same batch
  again, and a gap can be millions of offsets. A batch now ends with a record or is empty, and a Kafka fetch skips empty ones. This was found by reasoning, not by a failure.
- **Exact Streams counts across any kill.** The first run killed the group's coordinator. The member's commit was refused, it dropped its tasks, and the hottest word was counted 2,061 times
  instead of 1,980. That is the documented at-least-once delivery, but Kafka's coordinator keeps its members through a failover. The test was first split to allow bounded repeats, which hid a real
  difference. Classic groups now [survive a crash](group-copies.md), and the test requires exact counts.
- **Gossip would tell which broker can take an order.** With one blocked link, the shard's leader ordered the same live broker for ever, and the range was never compacted. It now avoids
  a broker for up to 5 minutes after three failed orders, and a compactor avoids one for 2 minutes after a failed write. Rotating among brokers was rejected: an order that waits in one broker's queue would end the pass of the next.
- **Parsing would be the cost.** It is 23 ns per record. With 10 million keys the index took 500 ns, in two dependent cache misses.

## Speed

Thread CPU time per record, for 40 million records over 10 million keys in one process, two runs each on a busy host:

| Step | One key at a time | 256 keys prefetched |
|---|---|---|
| Parse and index | 530, 502 ns | 228, 190 ns |
| Copy the survivors | 39, 41 ns | 50, 37 ns |

[docs/compaction.md](../docs/using/compaction.md#speed) has the runs beside Kafka's cleaner.

All runs of 100 million records with 4-byte values, on two machines with 8 vCPUs. Each cell is the time in seconds, then the append p99 in ms before and during the pass.

| Series | Seglog | Kafka |
|---|---|---|
| A, before the read lease | 51 (7.8, 11.4); 54 (40.6, 37.2); 45 (7.7, 9.0) | 151 (22, 26); 141 (76, 40); 132 (13, 16) |
| A | 43 (4.3, 7.7); 55 (7.5, 10.9); 53 (7.5, 10.1) | 152 (9.6, 21); 154 (29, 21); the third was stopped |
| B | 44 (4.3, 7.2); 42 (5.1, 7.7); 52 (4.4, 21.6) | 157 (24, 23); 118 (5.2, 9.4); 140 (34, 20) |

Steal time was sampled only in the last two series: at most 5% per minute beside Seglog, except for 11% in B's third round. It was 5% over the whole first series, which probably explains its
second round. An earlier run on a host at a load average near 100 took 88 s against 378 s, and 5 million records of 100 bytes took 9 to 11 s against 14 to 32 s.
