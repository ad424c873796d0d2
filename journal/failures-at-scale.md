# Cold starts, rack loss, stampedes and overload on busy hosts

## Problem

At 1,000 brokers, the specified 2,000 clients could not start, a silent rack stalled appends for 4.8 s, and stampedes took 12 s (native) and 44 s (Kafka). After an overload, latency stayed high for 12 s.

## Method

120 small brokers ran on 12 hosts of 4 vCPUs in three sites, with 12 teams of 20 clients on 6 more hosts, at 6,000 records/s unless stated. The rack was one host: 42,000 to 53,000 active segments, twice the share per
surviving host that a rack has at 1,000 brokers. A stampede had 6,000 clients. That reproduced every symptom. Each host logged its CPU use, sockets and counters. A temporary build printed each failed attempt of every slow append, which explained
far more than CPU profiles did. **Figures are single runs** on changing builds, and equal runs differed by up to 40%. [Initial placement](placement.md) changed between the third and the fourth row.

| Build | Sockets per client host | Shard reads until every range is written | Idle ranges moved meanwhile | Rack stall; creations; replacement (s) | Native; Kafka stampede (s) |
|---|---|---|---|---|---|
| Start | every broker | not counted | not counted | 3.7; 6.2; 17.5 | 12.9; 21.0 |
| Shared retry brokers, fewer pings and lookups | 5,300 | 1,350,000 | 16,000 | 5.6; 7.6; over 16 | 10.0; 23.5 |
| Start window, suspicion check | 4,500 | 720,000 | 14,900 | 4.9; 6.7; 14.8 | 13.0; 21.2 |
| Waiting for the follower, probes before moves, Kafka classes, accept queue, new placement | 1,400 | 800,000 | 1,800 | 3.0; 2.6; 14.2 | 5.5; 11.1 |
| More rolls in flight; discards only in a collapse; with a profiler | 2,100 | 820,000 | 1,800 | 4.1; 3.4; 13.5 | 3.9; a follower was paused |
| Window from the shards' answers; two racks in turn | 1,300 | 760,000 | 1,700 | 2.0 and 2.5; 1.9 and 4.2; 11.8 and 12.5 | not run; 9.2 |

The hosts were 75 to 90% busy at every rate, because each sparse record has its own packets and syncs. Under a fault, every broker then gets the same 0.3 cores: the busiest used 2.5 s of CPU time in 8 s, and the median one 1.9 s.
A shard leader or a recovering follower cannot get more, so the fixes remove queued and repeated work. The profile itself is flat.

## Causes and changes

| Cause | Change | Its own effect |
|---|---|---|
| Each failed lookup went to a random broker. | Retries share a fallback that changes once a second, and its connection closes after 2 s. | In the simulator, 400 lookups during a shard outage use at most 4 connections. |
| A consumer pinged each quiet link 3 times a second, and looked up a topic per leader and 8 others every 5 s. Producers refreshed all topics at once every minute. | Pings follow a link's record rate, a leader that pushes needs no lookup, and refreshes take turns. | Together: shard reads under load fell from 9,000 to 4,500/s, and the CPU use of hosts between loads from about 60 to 45%. |
| All 144 consumers looked up 1,000 topics at once. Requests expired in queues and were repeated. | `StartWindow` | Reads during the start fell by almost half. |
| One client's timeout moved a live broker's idle ranges. | The shard leader probes the broker first. | None (13,000 moves): the ranges had moved before the first answer came. |
| | A probe gets as long as the slowest recent one needed. | 1,800 moves, measured together with the new placement, which alone left 11,000. |
| After one timeout, a new connection to a silent broker waited 3 s. | The client asks whether gossip suspects that broker. | Under 1.5 s in the simulator. This probably explains the 4.9 s on 48 hosts, which was not run again. |
| Stampeding clients left the overloaded follower after 600 ms, tried the other, and probed both. One host had 32,000 sockets for 6,000 clients. | A client waits 8 s for the follower of an unavailable leader. Listeners accept 128 connections per iteration instead of 512. | 13.0 s became 2.0 s at 2,400 records/s, and 3.9 s at 6,000. |
| A broker's first Kafka connection loaded classes for 430 ms of CPU time on its loop. | They are in the class cache, or are loaded at the start. | Connecting the Kafka clients had caused 3,900 and 6,600 false recoveries and took up to 29 s; now 20 and 3 s. It costs a small broker about 5 MB. |
| Kafka clients gave up after 2 s and reconnected, so a broker served only abandoned connections. | `AcceptQueuePolicy` | Measured together with the previous one: 22 s became 9 to 11 s. |
| Fixed windows kept about 6,000 background seals at 16 shards that handled 5,000/s, ahead of the urgent ones. | A window is at most the number of seals that were answered in about the last 430 ms. | The stall fell from 3.0 and 4.1 s to 2.0 and 2.5 s, and replacement did not slow down. |
| Producers filled their buffers during an overload. | `BacklogLimit` | See below. |

Three faults turned up on the way:

- A follower that returned from a pause of over 5 s accepted readers and served nothing for 5 s, while they listed segments 12,000 times a second. It now sends them to the leader.
- A broker that could send but not receive chose the two lowest broker ids as followers. If one was cut off too, nobody could recover the segment. The promise audit now requires progress during that fault; it took 15 to 17 s.
- A producer whose leader and lookup broker were both cut off needed 6.5 s. It now asks a follower once after a refusal. The test had passed only because of its seed's lookup broker.

## Large brokers

Six brokers with a host each, at 14,000 records/s each. A killed one stalled appends for 489, 545 and 492 ms, and a paused one for 918, 1,147 and 815 ms. Twelve, at 8,300 records/s each and on an earlier build, had 401 and 537 ms, and
823 and 2,097 ms. The last included an election, and is unexplained. Nothing here made a kill faster.

## Overload

The same six brokers, between phases at a quarter of the offered rate. No run recovered a healthy segment.

| Producers | Offered per second | Goodput, including the drain | Failed appends | Backlog drained after | p99 back after |
|---|---|---|---|---|---|
| Without `BacklogLimit` | 900,000 for 30 s | 490,000 to 580,000; teams ended at different times | 24,891 | 3 to 9 s | not comparable, because its baseline was 217 ms |
| With it | 760,000 for 30 s | 480,000 | 0 | 2 s | 4 s |
| With it | 900,000 for 60 s | 470,000 | 0 | 2 s | 9 s |

In the last run, p99 was normal 2 s after the overload, and then 160 to 650 ms for 6 s. Balancing made almost no roll meanwhile; deferred sorting in the store is the suspect. The limit may cost up to a sixth of the goodput, since a blocked thread also
delays its other topics. The load generator discards what it could not send by the end of a phase, so an application that keeps its own backlog gains less.

## What remains

- **Stampedes are limited by one loop.** On a host with idle cores, 5,000 clients took 2.8 s (native) and 3.1 s (Kafka), and the follower that took over used 2.7 s of CPU time in 3 s. A small broker has only the first compiler tier.
  10,000 clients from six hosts took 10.8 s (native) and 9.4 s (Kafka) at 2,400 records/s, while two broker hosts each lost 1.4 cores to the hypervisor.
- **Above the sustained rate, a rack loss is slow.** In that run, at 60,000 records/s and a p99 of 380 ms before the fault, the stall was 9.2 s. The longest appends all passed through those two hosts. Congestion had doubled the failure timeout, and the
  windows stayed at their minimum, so that replacement ran at 1,300 rolls per second instead of 4,500.
- **Memory.** A loaded small broker had 81 MB of heap pages, of which 25 to 40 MB are live, 25 MB of written class cache, 36 MB from `malloc` and 10 MB of code. Even a collected heap would leave it near 100 MB, and a full collection pauses it for up to 570 ms.
- **The exhausted heap was not reproduced.** At 300,000 records/s offered to 120 brokers, eight times the rate per broker of that run, they acknowledged 240,000, and the largest live heap in 34 histograms was 40 MB.

## Wrong guesses

- **That discarding old connections is always right once one client has timed out.** A few clients with a short timeout made the follower of a native stampede drop those that were still waiting: 5.5 s. It now takes 16 timeouts in a row.
- **That gossip can tell a failed follower from an overloaded one.** A follower that accepts thousands of connections is suspected too.
- **That the stampede's warm-up appends make it easier than specified.** They make the topic hot, as specified. Without them it is a quiet range, which is recovered a second later. The scenario did pause a follower by chance, which blocks the range by
  design, so it now avoids that where it can.
