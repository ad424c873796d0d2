# Producer state

## Problem

A retry must get its original offset after any roll, failover or power loss. That needs the last five
batches of each producer of each range, exactly as of the applied end of the sealed segment. A broker holds
3,750 active replicas, 12 to 1,000 producers write to each range, and most batches hold one record, so the
state is touched about once per record on three brokers.

## Where the state crosses a seal

| Option | Outcome |
| --- | --- |
| First record of the successor | The initial plan; not built. The successor can be sealed before that record commits, and an idle seal has no successor, so a leader needs a search back through the chain. Retention must then keep the last segment that has the record. Readers and offset assignment must skip it. |
| Inside `SealAndOpen`, as a snapshot followed by deltas | Drafted in the protocol, then removed. A delta is smaller only if most producers skip a whole segment, and the next leader needs the merged table anyway. |
| Inside `SealAndOpen`, always a snapshot | Chosen. One mechanism, and no rule about retention. |

The cost is shard memory and Raft bytes: by the encoding, about 40 bytes per producer, so 0.5 KB per seal with
12 producers and 40 KB with 1,000. A range admits 16,384 producers, and a test bounds that snapshot by 1.2 MB.
The case of 1,000 producers on every range has not been measured.

### Why it is as safe as a first record

Claim: the state that the shard holds equals the state that a scan of the range up to its sealed end would give,
except for expired producers, and for batches older than a producer's window of five.

1. It holds for an empty range.
2. A proposer computes the snapshot from the shard's previous state plus the batches of the segment below the
   end that it proposes. All replicas are prefixes of one sequence, so it does not matter whose copy it uses.
3. The end and the snapshot are fields of one command. Whichever competing seal applies, its snapshot matches its
   end. A first record, by contrast, is a second write that can be missing.
4. Every leader, including the proposer, builds its table from the shard's reply, never from what it proposed.
5. The snapshot is exactly as durable as the seal. A failure that loses it also loses the segment's end.

## How a proposer gets the state at its end

- **Leader.** Its table runs ahead of the commit offset. A normal roll waits for appends in flight, so the two agree.
  A leader that is fenced or has lost its quorum removes the uncommitted batches from the table. That is exact only
  if none of them has left the five-batch history, so a sixth uncommitted batch of one producer gets `OVERLOADED`.
  The committed batches that they displaced are outside the producer's window. The alternative, a second table
  updated at commit, doubles memory and cache misses.
- **Follower.** It records each batch in a table that covers only this segment, and merges that into the state with
  which the segment opened. Scanning at recovery instead would read hundreds of segments within a failover.
- **Restarted replica.** It has no table and scans its replica, eight segments at a time per loop.

## Unknown producers

Kafka accepts any first sequence from a producer that it does not know. If the first of two pipelined batches is
refused for a transient reason, the second is then accepted, and the first can never be stored. Seglog always
requires sequence 0. A nonzero one gets `OUT_OF_ORDER_SEQUENCE`, or `UNKNOWN_PRODUCER` once the range has discarded
some state, after which the client continues with a new epoch.

## Expiry and limits

A snapshot stores each producer's idle time, not a timestamp, and the time advances only while a broker has the range
loaded. A jump of a leader's wall clock therefore expires nothing. The shard does use its wall clock to drop the whole
snapshot of a range that has had no active segment for `producer.state.expiry` (24 h).

At `producer.state.bytes`, or at a range's limit, new producers get `OVERLOADED`, and producers that have been idle
for 10 minutes are evicted. Known producers keep deduplicating. Only leaders enforce the byte limit: followers hold
what their leaders admitted, which is about twice as much in a balanced cluster. Shards have [their own limit](memory-limits.md).

## Layout

A `HashMap<Long, Entry>` with an array of batches per entry takes four or five dependent loads per lookup. The table
is instead one open-addressed `int[]` per range, with 64 bytes per producer: sequences are contiguous, so record counts
need no space, and older offsets are 32-bit gaps. Twelve producers take 1 KiB. In a profile of the `main` workload at
60,000 records/s, the probe had 6 of 185 Java samples of the data loops. The map was not built or timed.

## Short-lived producers

Two failures had one cause, a limit that only the leader enforced, by time. The 16,385th producer within 10 minutes was refused. And a scan
after a power loss found every producer of the segment, with no append times, so it could evict none: 98,304 producers gave a seal of
3,424,185 bytes, the shard refused it as invalid, `ShardCalls` turned that into a retryable error, and the same bytes were sent for ever.

| Option | Outcome |
| --- | --- |
| Forget producers sooner at the limit | Rejected. At 200 per second, 16,384 entries last 82 s, less than a delivery timeout, so a retry could be stored twice. |
| A denser snapshot | Rejected. A random id takes 8 of the 25 bytes of a one-batch entry, so the gain is below 2x. Release 0.1 would skip the unknown field, and silently lose the state in a rolling upgrade. |
| Append times from batch timestamps | Rejected. Clients choose them. |
| Drop older batches from an oversized snapshot | Rejected. Retries would lose their offsets. A count limit with a proven entry size needs no such case. |
| 150,000 producers, and seals of up to 11.5 MiB | Chosen. 80 bytes times 150,000 is the most that fits the Raft entry limit that release 0.1 already has. |

Each of four changes removes one failure by itself:

1. **The higher limit** holds 10 minutes of 200 producers per second. From 16,384 on, each seal evicts those past 10 minutes, so the snapshot follows the rate.
2. **Eviction by order.** A leader holds at most N producers and evicts the least recent first. If N others appended after a producer did, it was
   therefore evicted. A scan keeps the last N, needs no clock, and bounds its memory and the seal for a segment of any length.
3. **A roll after 16,384 new producers.** Without it the scan's producers all look new, and fill the range for 10 minutes. With it, at most 16,384 do: 136,000 in all.
4. **A refused seal is replaced.** After `INVALID_REQUEST` the proposer sends nothing until eviction has made the seal smaller, or another broker has sealed.

The higher limit applies once every broker is upgraded. The first version asked only the shard's members, and missed that an old broker
validates its own seal before it sends it.

The search for siblings found three. A seal that a full shard refused was also resent with the same state, although the refusal asks for an eviction.
A Raft entry could exceed its limit when large operations of several classes met, which fails all its commands as invalid. And restoring a table
inserted entries in hash order into a growing array, which clusters under linear probing; the array is now sized first. The other retry loops
(range reads, reconciliation, retention, the router, the client) stop at a definite failure, or read the state again before each attempt.
