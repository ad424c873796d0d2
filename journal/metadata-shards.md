# Metadata shards

A shard must keep creates and deletes linearizable (G3) although any attempt of a request can arrive late, fail alone (G4), fit a
48 MB heap with 10,000 ranges, and add little to a failover. The options below were compared by argument unless a figure is given.

## Delayed requests with bounded memory

A paused broker can hold a create while the client retries elsewhere, succeeds and deletes the topic.

| Option | Result |
|---|---|
| Keep every request id | Safe, but grows by millions of entries per minute at the target rate. |
| Keep the last N ids | Resurrects the topic after a long enough pause. |
| Obtain a shard sequence number first | Safe, but doubles the round trips. The broker cannot add it instead, because the delay can precede the broker. |
| The client stamps the request once; eviction raises a horizon | Chosen. Safety needs only that all attempts carry the same stamp. |

Three corrections to the first sketch:

- Eviction in arrival order lets one client with a fast clock raise the horizon for everyone. Entries leave in stamp order instead.
- A limit of 4,096 entries would refuse the tail of a large burst that has one stamp. The history grows to 65,536 while its entries are recent.
- Refusals must be recorded too. Otherwise a client gets `TOPIC_EXISTS`, that topic is deleted, and the first attempt then creates it.

The price: under heavy churn, a client whose clock lags by more than the history's span (at most 10 minutes) is refused.

Epochs must also outlive a topic. A single floor per shard would rise with all churn, and could pass 2^31 in about a week at 3,000
per second. Names therefore share 1,024 floors by hash, which costs 4 KiB.

## Seals

A refused successor (lost storage, or a topic marked for deletion) does not refuse the seal, because the proposer needs the applied
end to answer its producers. Empty segments are not stored: their end is that of the preceding segment.
Producer state was first a snapshot plus deltas. Replication always sends a snapshot, so the deltas were removed.

## Deletes and retention

A delete of a topic with no active segment is one command. Otherwise the shard answers "pending" and the router polls, from 5 ms.
Holding the answer would have delayed every other operation of the same request behind one dead replica.

Retention counts from the seal, because record timestamps would delete a backfill at once. The leader keeps one due time per topic
in a sorted set, so an idle tick scans nothing. The recovery backstop scans only after a membership or leadership change.

## Finding the leader

A short request timeout would find a new leader quickly, but would also resend large batches to a leader that is merely overloaded.
After 200 ms of silence, the router instead sends empty probes to the other voters, and resends only when a probe or the shard map
names another leader. In one simulated schedule with 6 brokers, each survivor's create completes within 0.5 s of a kill of the shard
leader and within 1.5 s of a pause.

Data loops forward to the control loop's router. That costs two thread handoffs, and lets all loops share connections and batches.

## Committed offsets

The first plan acknowledged an unchanged commit locally. That is wrong for a fenced coordinator, whose successor may have stored
another value. Such a commit now checks the epoch by ReadIndex, which needs no fsync. After a timeout, the session forgets the
affected values, so a commit of the old value is written again.

## Measurements

32-vCPU AMD EPYC virtual machine, shared with other work, JDK 25 with compact object headers.

One `ShardState` with 10,000 topics of 12 ranges on 1,000 brokers, driven by a scratch program (SerialGC, load average about 20):

| State | Heap per range, topic included |
|---|---|
| Created | 71 B |
| One active segment | 145 B |
| One sealed and one active | 289 B |
| 11 sealed and one active | 769 B, so 48 B per further segment |

10,000 ranges with a sealed and an active segment thus take 2.9 MB. After a warm-up round, decoding and applying a command and encoding
its reply took 8 to 10 µs of CPU per create and 5 to 13 µs per seal. By arithmetic, 150,000 seals over 128 shards cost each shard's
state machine about 15 ms. That scenario was not run.

The last state's snapshot has 56 MB. It took 0.35 to 0.6 s to encode and 0.5 to 1 s to decode, on the calling thread. That is twelve times the
design point's ranges per shard, and close to the election timeout: such shards need incremental snapshots. [control-loop.md](control-loop.md) has the later work on this and on throughput.

Six broker processes with the launcher's defaults (not pinned to cores, load average 3 to 13), 100,000 topics of 12 ranges per round:

```sh
java -cp 'benchmarks/target/classes:benchmarks/target/lib/*' \
  io.seglog.benchmarks.metadata.MetadataBenchmark "$BOOTSTRAP" 100000 12 7
```

| Thousands per second, in round | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Creates | 35 | 71 | 91 | 79 | 91 | 90 | 122 |
| Lookups, all distinct | 96 | 122 | 178 | 132 | 159 | 195 | 191 |
| Deletes | 58 | 112 | 120 | 104 | 124 | 118 | 109 |

Every answer was verified, and the client retried none. The warm median of 91,000 creates/s misses the target of 100,000. The path has not been profiled.

## Tests

`TopicChurnTest` creates, opens, deletes and looks up topics through random brokers, under restarts, pauses and partitions, and
abandons attempts after 400 ms so that duplicates arrive late. 500 seeds (`-Dseglog.churn.seeds=500`) passed and found no defect.
No mutation has yet shown what this test can detect.
