# The replication link

## Problem

In 0.3 a connection to a follower was never resumed. Its loss took that follower out of every segment for good, so a data center outage sealed each
active segment 2.6 times, mostly after the return. With 21 brokers, 128 shards and 70% busy cores, that saturated the cores for 71 s. Only the third
of the segments that lose their leader need a seal. [The rules](../docs/internals/replication-link.md) state the result; this file has the choices.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What holds the missed bytes? | The leader's store. A held link buffers nothing, and a catch-up reads by offset. | TCP's buffers, as in a prototype: the kernel reset those connections after 14 s. A replay log per link grows with the outage. |
| How does the leader learn where to resume? | The handshake lists each replica's end offset, about 12 bytes per segment. | One position in the link's stream needs the order of all batches since then, which is that replay log. |
| What is the unit of the sole-follower mark? | The segment: 5 bytes in an ordinary frame | The follower pair. A link carries segments of several pairs, one follower can fence one segment, and segments catch up at different times. |
| What waits for the leader's sync? | Whole frames, in link order | Single batches, which need a second copy of each and a queue per segment. The cost is that other segments of that link wait too; they have another follower. |
| Who may use the mark? | Only the marked follower, for its own recovery | A flag in the fence response. The other follower needs the marked one's reply anyway, and those two are a quorum without it. |
| May the leader repeat an `OPEN`? | Only above the last open sequence that the follower reports | Always: a follower that had fenced and deleted the replica would accept it again. Never: a surviving broker opens its recovered ranges in the 1.5 s before the hold, and all would roll again. |
| Does a new link wait for its handshake? | Yes, one round trip per link | Frames behind the handshake. A delayed first connection could then replay entries after a later one. |
| What counts toward a commit? | Three durable offsets per segment | A replica mask per batch, which a catch-up cannot set because its batches have committed long ago |
| What if both followers are lost? | The leader seals, as before | Waiting for either. The followers have then most likely recovered the segment, and clients must be sent away. |
| Does a lost link use the mark too? | Yes | Without it, a restart of one follower and then the leader's failure block the range. |

A follower that has forgotten a link cannot tell it from a new one. So a stream that has processed no `OPEN` answers with the leader's own sequence, which
marks every earlier opening as fenced. A first design let the first handshake record that sequence; a delayed handshake could then have lowered it.

The model has no concurrent recoveries, and they break its rule: another recovery can copy a batch from the other follower to the marked one, which then holds more
than the leader has synced. A copied batch therefore clears the mark.

## Results

Single runs on a busy shared host, with every record verified.

| Run | Result |
|---|---|
| SIGSTOP of a follower for 12 s, one range at 40,000 records/s | Longest append 16 ms at the cut, 20 ms at the return, 73 ms in between |
| `datacenter-loss`, 9 brokers, 30 topics | 0.32 seals per range, none under a live leader; those ranges stalled 72 ms, the others 774 ms |
| The same with 1,000 topics | 856 ms for under 1% of one second's appends to live leaders. Probably first lookups that wait for an election; not proven. |
| 21 brokers, 128 shards, 6 cores | 0.40 seals per range; stalls of 2.1 s, and **1.8 s under a live leader**, beside 255 balancing rolls |
| `bin/simulate` | No failure in 1,500 seeds. Of the first 300, 131 resumed a link, and 49 sent missed batches. |

## CPU per record

**Half of 0.3's is missed.** `teams` on three brokers that share four cores; µs of all threads but the compilers; three alternating runs of 7 s on a busy host.
The later rows are commit 943e7963, so they include load-following pacing and the store's changes, which account for most of the gain at 60,000.

| Build | 60,000 records/s | 300,000 records/s |
|---|---|---|
| 0.3 | 36.4, 27.2, 28.6 | 11.3, 8.7, 10.6 |
| With 0.3's JVM options | 22.8, 16.8, 19.7 | 9.4, 8.6, 7.5 |
| With the JVM's default inlining, and large frames cached per loop | 19.7, 18.3, 19.1 | 9.1, 8.3, 6.8 |

On an idle host, the data loops alone took 35.4 to 36.2 µs in 0.3 and 19.8 to 20.4 in the last row's build at 60,000. At 300,000 they took 8.9 against 7.5 and 7.9,
without one run of each that missed the rate. The noise exceeds the small steps, so these are shares of a profile's samples at 250,000 to 300,000 records/s:

| Step | Gain | Verdict |
|---|---|---|
| One checksum per frame instead of one per batch | None that I could measure. It takes 1.0% on leaders and followers together. | Kept: it also covers slots and offsets |
| Logging from the receive buffer | Not built. Direct I/O needs aligned memory, and the tail cache keeps bytes for seconds, so one copy remains. | |
| A producer's timestamp inside its entry; the writer sketch inside the range's activity | Removes an access that took 1.8% | Kept |
| Prefetching a frame's replicas and producer entries on followers; a frame's ranges before commits | 5 and 12% of that stage, so about 1%; none for commits. Alternate frames used each variant. | Rejected: f7260bd3, removed in fedd1eb6 |
| Frames of up to 256 KiB from the loop's buffer cache | Clearing new chunks fell from 2.8% to 0 | Kept |
| Huge pages for direct memory | None visible, in one run | Unchanged |
| The JVM's default inlining | At most 5% | Rejected: 087802a3, undone in "Limit inlining again" |
| Default trap limits too | Perhaps 7% of the loop's user time, in one run | Not taken: a failover discards that code |

A wrong guess: one profile's ratio of user to kernel samples suggested that default inlining saves 20%, and I committed it on that. Alternating runs gave 3 to 8% at 300,000 including
the buffer cache. A cold start at 300,000 records/s then averaged 159,000 to 211,000 over 28 s, against 254,000 to 292,000 in 0.3, and a killed broker stalled the other
ranges for 239 to 508 ms against 225 to 325. Those two comparisons include all other changes since 0.3, and **I did not repeat them after restoring the limits**.

Another wrong guess was that cache misses on range state dominate. Prefetching them gained almost nothing, so I did not move that state into one array.
What remains, in percent of all samples:

| Stage | 60,000 | 300,000 |
|---|---|---|
| Sends and receives | 14 | 16 |
| Leader append, with validation | 10 | 20 |
| Follower append | 8 | 15 |
| Commits and replies; pushes | 4; 5 | 6; 16 |
| Log writers; sorting and maintenance | 12; 21 | 11; 14 |

Next to try: look a committed batch up once for all of its subscribers, with one clock read; encode a frame once for both followers, with slots per loop; and parse
entries from a `MemorySegment`, because the checked `ByteBuf` accessors are spread over every stage.

## Independent test

It covered the link and the [recovery of lost leaders](failover-cost.md), on a host with a load average of 60 to 170. It found no loss and no wrong answer.

| Check | Result |
|---|---|
| `bin/simulate`, seeds 1 to 1,000 before segments could open with a sole follower, and 1,001 to 1,450 after | No failure. Of the latter, 30% had a CPU limit, and so pacing. |
| The CPU limit together with large values | Seeds 1,050 and 1,230 missed latency limits. The CPU model charges each byte like metadata, so the seeds did not combine the two for a while. They do again: 220 such seeds pass, and the two failures could not be replayed, because later commits shifted their random streams. |
| `FlappingLinkTest`, 600 seeds of each case | No range blocked. A first version blocked 15 of 3,000 runs; they passed once the test did what gossip and the shard do for a segment that no follower has opened. |
| `bin/fault-suite` | No violation |
| `dev/audit-promises --rate 10000` | Every safety rule held. `WRITERS_RECOVER` failed twice for Kafka producers with timeouts of 1 and 3 s, while simulations shared the six cores. Without them, the same two faults recovered in 10 and 12 s. |
| `datacenter-and-broker-loss:20s`, one run each | No range waited for the return. The longest stall was 1.6 s with 12 brokers. With 21 it was 5.0 s at the cut, and 2.0 s at the second failure. |
| A simulated leader of 1,500 quiet ranges, with 0.1 cores per broker | Offset queries and Kafka fetches took at most 0.6 s during the 9 s of recoveries. Its repair took 40 s, and its decommission 34 s. |

- The order of `RecoverySchedule` depended on the sole-follower mark, which can change while a replica is in the sorted set. A sealed replica could then stay scheduled for good.
  Reading the code found this, and `RecoveryScheduleTest` reproduces it.
- `RandomFaultTest` waits 2 s before it requires that no leader holds uncommitted bytes. That hides no leak: 3 of 300 seeds needed any wait, and at most 250 ms.
- A sole follower sealed 0.5 s after its leader failed, but the append took 3.6 s. The native client has no answer from the absent follower, and its timeout for a first connection is 3 s. That is open.

Not checked: catch-up across a damaged chunk other than by random seeds, memory in an outage of hours, and repair speed against 0.3.
