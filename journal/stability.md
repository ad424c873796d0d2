# Stability under load and when CPU is short

## Problem

With Kafka clients on 24 small brokers that shared three busy cores, and no fault, the first release collapsed: 31 of 3,000 records/s were acknowledged. The
brokers refuted 92 suspicions, moved 27,800 idle ranges, held 217 elections, shed 3,462 ranges to each other, and served 452,000 shard reads. Each of these
reactions to slowness needs more CPU time. Separately, killing one of three brokers with 390,000 quiet active segments stalled the busy ranges for 15.8 s.

All real-process runs here are single runs on a host whose load average was 35 to 125 on 32 cores. Their counts mean more than their times.

## False suspicions

`CpuShortageTest` pauses each of 12 simulated brokers for up to 1 s, about every 2.5 s, for a minute. Rows are cumulative, with one seed. Four elections are the initial ones.

| Change | Idle range moves | Refutations | Elections | Recoveries |
|---|---|---|---|---|
| None | 1,424 | 99 | 52 | 17 |
| An idle range moves only after its leader has been suspect for 300 ms, or longer under congestion | 111 | 100 | 54 | 16 |
| Gossip timeouts grow after 2 refutations instead of 10 (not kept) | 0 | 13 | 50 | 16 |
| Instead, a congestion level that also extends Raft's and the followers' timeouts | 0 | 27 | 7 | 11 |
| With one follower pair per leader; four seeds | 0 to 48 | 20 to 28 | 4 to 8 | 11 to 16 |
| Late answers to probes keep the level up; four seeds | 0 to 63 | 14 to 26 | 4 to 7 | 9 to 14 |

- Simply counting refutations was dropped by argument: a data center that returns from a short pause refutes all at once, which would slow the detection of
  the next real failure for half a minute. The level therefore rises by at most 0.45 per second, and once per member in 15 s.
- The first level fell again as soon as its longer timeouts had ended the false suspicions. Hence the late answers.
- The remaining recoveries and moves mostly precede the level's first rise, which takes three seconds with evidence. With all busy topics on one leader, one run had 31 recoveries in its first 10 s and none afterwards. Avoiding them would need a longer timeout for every failover.
- The price: during congestion, a silent leader is replaced after up to 1.5 s instead of 0.5 s, and a shard leader after 2.1 s instead of 0.7 s.
- Real brokers still moved 5,360 idle ranges over 19 false suspicions in a minute. Kafka clients wait seconds for a silent broker anyway, so the 300 ms became 1.5 s, and
  the shard leader now probes the suspect to recognize a killed one at once. On 24 small brokers and six busy cores, a minute of Kafka load then moved 286
  ranges, against 4,438 for the first release. Refutations (21, 22), elections (15, 14) and throughput (a few hundred records/s) were the same: those brokers were cold and still opening segments.
- The level was first allowed to reach 7, which could have kept idle ranges on a silent leader for most of a 10 s delivery timeout. It now ends at 3.
- A starved broker now sheds load only if fewer than a third of its peers are starved too. The simulator has no CPU time, so that changed nothing above.
- A follower also pings the leader's control loop, so that one busy data loop is not taken for a failed broker. Its gain was not measured alone.

## Recovery of busy ranges

`bin/scenario rack-kill` on 3 brokers of 2 cores, with 390,000 active segments and 5,000 records/s:

| | Stall | Recoveries started, for 130,000 segments |
|---|---|---|
| Before | 15.8 s | 207,000 |
| After | 0.37 s | 130,065 |

The schedule already put urgent ranges first, so the order was not the cause. Reading the code showed three others, which were fixed together:

1. Every 50 ms tick walked the whole schedule, and inserted each due replica into a sorted set again.
2. The shard's backstop requested all remaining segments every 3 s, past the window. They timed out and were repeated.
3. The window admitted 1,365 quiet recoveries per loop ahead of the next urgent one. It is now at most 128, and closed while 32 urgent ones run.

With one follower pair, two brokers recover all of a leader's segments, and few brokers have work. The window now follows the number of failed brokers instead of the
cluster's size: 102 instead of 24 for a rack of 40 among 1,000. That setting is calculated, not measured.

## Idle ranges

| Cost | Before | Now |
|---|---|---|
| Leader reads the range from its shard | Every 15 s, or 120 s with an active segment | Only after that shard's next election. The shard repeats its notices instead. |
| Native consumer looks up a quiet topic | Every 5 s, up to 200 lookups/s per consumer | One topic per leader and 8 others, every 5 s |
| Leader visits the range | Every second, all in one pause | Every 15 s, spread over the ticks |

The idle reads had been blamed on the leaders alone. A test that expected none after their polling was gone still counted one every 5 s, which led to the consumer.
One digest poll per broker and shard was rejected by calculation: 1,000 brokers and 128 shards give 8,500 reads/s at 15 s, against 10,800 before.

## Suspended heartbeats

A data loop now has two to four links, so heartbeats cost it under 50 packets/s. "Suspend heartbeats only on links without entries" kept suspension for idle links;
"Remove suspended heartbeats" deleted it. An idle link now carries 700 frames a minute instead of 12. In return, the failover of an active segment no longer depends on gossip,
which could therefore become slower under congestion.

## Stalls without CPU time

`AppendStallTest`: 6 simulated brokers, 1 to 2 ms round trips, 600 ranges. The lost data center also leads the shard.

| Event | Ranges that it led | Other ranges |
|---|---|---|
| Killed | 13 ms | 10 ms |
| Silent | 695 ms | 9 ms |
| A broker is added, and another decommissioned | | 24 ms |

The last row was first 612 ms. The simulated operator cut the removed broker's power before it had closed its connections, and a client with a stale route waited for its
connection timeout. The test now lets the process exit. A host that vanishes still costs such a client that timeout.

The balancer used to hand a range over without a segment, and its next append opened one through the shard. Two ranges that had moved shortly before the fault waited
141 and 691 ms for the shard's election. The new leader now opens the segment at the handover.

## Overload

`bin/scenario overload`, with 100-byte values and three brokers that shared one core: 200,000 records/s offered for 20 s gave a goodput of 129,000 and no recovery. Latency was
normal again only after 12 s, in which the eight producers drained the 1.4 million records in their buffers. They also refused 580 records with `OVERLOADED`.
An earlier run on another busy core acknowledged only about 5,000 records/s and counted 355 recoveries. Its cause was not found, and three later runs did not repeat it.
