# Connections to shard leaders, and the stampede

At 1,000 brokers, a shard leader had up to 1,410 sockets. Each broker refreshed each of its 1,300 ranges every two minutes, one request at a time,
which kept its connections to all 128 leaders open. Notices to range leaders added outgoing connections, whose budget applied only every 5 s.

| Option | Result |
|---|---|
| A shorter idle timeout or a smaller pool | A rack loss still makes most brokers call every shard, now with a handshake each. |
| Relay through the shard's followers | Divides the count by only five. |
| One relay per rack and shard | Chosen. A leader has one connection per rack, and a broker one per broker of its rack. |

Groups follow racks so that the loss of a rack takes no relay from the survivors. A relay is silent while its shard elects a leader. A plain
timeout would then send every broker to the shard at the worst moment, so the origin pings the relay instead.

Simulated rack loss at 1,000 brokers with 50,000 topics, one seed. The counts include clients and replication.

| | Direct | Relayed |
|---|---|---|
| Connections per broker, mean and maximum | 352, 1,252 | 238, 496 |
| Messages during the rack loss | 903,000 | 954,000 |
| Every range has a new record; all segments are replaced | 0.7 s; 0.9 s | 0.7 s; 0.9 s |

The price is a hop within the rack, and that a slow relay delays its rack's operations on about three shards until a ping times out.
Refreshes now follow the order of name hashes, so a broker sends about one request per shard and period instead of ten, by arithmetic.

On 1,000 real brokers, with all other changes of the same period, the shard served 1,597 reads during the native stampede instead of 20,383.

A profile of 1,000 idle simulated brokers showed one periodic task that grows with the member table: a shard leader's rebalancing check, at 12% of the
idle time. It was left alone.

## Where the stampede's time went

10,000 clients, 12 small nodes and 2 shards, on one 8-core VM.

| Setup | All clients append again | Lookup p99 |
|---|---|---|
| 2 or 3 client processes with default options | 6.1 to 11.3 s | 93 to 183 ms |
| Clients with the C1 compiler, 63,000 ephemeral ports and no `TIME_WAIT` | 2.5, 2.5, 2.6, 2.6, 2.9, 3.1 s | 51, 63, 67, 70, 1,122, 1,425 ms |
| The same, with 32 instead of 512 accepts per loop iteration | 2.1, 2.5, 2.6, 2.6, 2.8, 14.7 s | 49, 69, 97, 178, 375, 502 ms |

- The first row measures the test. In one profile, the client loops spent 78% of their time in the kernel's search for a free port.
- In the other rows, 0.9 s pass before the clients give up on the old leader. The new leader then needs about 130 µs of its one thread per client.
- I blamed the 20,000 overflows of the listen queue. A queue of 16,384 instead of 4,096 mostly removed them and changed nothing: half of the
  runs in the last two rows used each. Three runs of an earlier build took 2.7, 3.9 and 12.5 s.
- Accepting fewer connections gained little, so it stays at 512. Raising Netty's own limit had no effect on epoll; `BatchAcceptPolicy` explains why.
- Some runs lasted the whole 10 s fault. The scenario now reports whether the paused shard leader also holds a replica of the hot
  segment. In nine runs on 6 brokers, exactly the five in which it did lasted the whole fault. The pings of
  10,000 waiting clients then keep the surviving replica's thread busy.
- In one run of the first row, 718 appends timed out. The new leader was at about the default `connections.max` of 10,922, so later runs raised it.

Slow lookups at all brokers coincided, so they came from the shard leader. A full collection there is [fixed](small-broker.md#memory); pauses of 40 to 60 ms
remain, the length of a young collection on this VM. The runs above 100 ms are probably those in which the stampeded broker also led the shard or served the
lookup, which is likely only in a small cluster. **The 50 ms target is missed.**

With Kafka Metadata requests, lookup p99 fell from 121 and 222 ms to 52, 66 and 82 ms. The slowest clients take 4.5 s there, which is two
request timeouts on the two paused brokers. At 1,000 brokers they took 8 s: the test client sent no ApiVersions request, so each response listed
every broker, as it does for librdkafka. It now identifies itself as the Java client does, which is a lighter workload.

## Independent test of the wait for a backlog

Lookups, range reads and seals outlast their timeout while their shard answers others. `BacklogFaultTest` checks that a failed shard is not taken for a busy one: 18 simulated brokers, two shards,
and three of five voters fail while the leader keeps running. Each other broker submits 30 operations a second. The table has the slowest refusal, for one seed.

| Fault of the three voters | Direct, before | Relayed, before | Direct | Relayed |
|---|---|---|---|---|
| Killed | 2.0 s | 2.5 s | 2.0 s | 2.0 s |
| Paused, cut off, or their output blocked | 3.0 s | 3.5 s | 2.0 s | 2.0 s |
| Their input blocked | 2.5 s | 5.0 s | 2.0 s | 2.0 s |
| Disks hung | 2.0 s | 3.8 s | 2.0 s | 3.8 s |

**Found:** a leader that lost its quorum failed everything it held, and those responses counted as progress. If the relay then changed, the next one waited 2 s more.
A response with only `NOT_LEADER` and `OUTCOME_UNKNOWN` no longer counts. I did not trace the 3.8 s.

The other shard refused nothing. Its slowest operation took 7 ms, or 0.76 s if a silent voter was also its relay.

| Fault of one relay | Slowest operation | Refused |
|---|---|---|
| Killed, or its disk hung | 7 ms | None |
| Paused | 0.48 s | None |
| Cut off from its group, in either direction or both | 0.76 s | None |
| Cut off from every voter, in either direction or both, for 20 s | 2.0 s | 27 of 5,100, because the group tries it again after 5 s |

With whole brokers (`ShardOutageRefusalTest`), a Kafka Produce was refused after 1.5 to 2.0 s, and a native lookup after 4.0 to 4.7 s: its timeout of 3 s now limits only the start of an attempt.

Both shards of `ColdStartTest` were split once while two thirds of the appends still waited. No client got an error, and the test's bounds on commands and reads held.
Of 600 seeds of `bin/simulate`, half of them with relays, one failed, for a split beside two failed voters.

By reading only:

- A late lookup stays linearizable, since a waiter shares only a request that is sent after it arrived, at the origin and at the relay.
- A cycle of relays ends at its first request, because a broker that relays abandons its own relay.
- Waiting operations count toward `metadata.queue.bytes`. An abandoned call to a silent relay keeps its request for up to 60 s, outside that limit.
- A split gives a moved operation a new 30 s. A waiting lookup still judges the parent's backlog, so it can be refused while the child is busy.
- If both relays of a group answer pings and reach no voter, the group does not call the shard itself.

## Faults on real processes: a deadlock after a split

Twelve small brokers on five cores ran with `metadata.relay.min.brokers=1`. `bin/scenario steady` wrote and read the first record of 52,000 or 78,000 ranges, which made the shards split, while a script killed and restarted
shard leaders and relays, or paused them for up to 6 s. In twelve such runs, no operation failed, and no record or history was wrong.

One run stalled some appends for 15 s, from the second of a split. My first guesses were the 10 s that an append waits for a busy shard, and a broker's return from its pause; the counter of expired waits was 0.
A trace of late operations then showed, in three further runs, lookups that waited for 19 to 26 s at the brokers of one data center, while their shard was answering others.

A broker had sent a lookup to the parent's relay. That relay passed it to the child's relay, which was the origin. The origin keeps one lookup per topic in flight, so the copy waited for the original. Both counted as
a backlog, and every other operation in their requests waited too. The rule against cycles did not apply, because the origin served as a relay of the child, and had called one of the parent.

| Option | Result |
|---|---|
| The relay calls the child itself for a moved operation | Not built. A coalesced lookup does not know that it is relayed, and the relay's own lookup can close the same cycle. |
| **A broker sends its relayed requests again when it learns of the split** | Chosen. It cannot relay for the child before that. `RelayedSplitTest` has a longest lookup of 2 s without it, and under 250 ms with it. |

The six runs with the fix had no append above 1.5 s after their first records. In one of them, the last first record was written or read only 52 s after the last fault, with nothing in the logs.
The three later runs, with a timeline of counters, did not repeat that, so its cause is not known.

## The cost of a connection

A CPU profile of the new leader in `bin/scenario stampede --brokers 9 --clients 3000`, less that of three other brokers, in µs per client. It is one run per protocol, on small nodes.

| | Native | Kafka |
|---|---|---|
| Writes to the socket | 36 | 34 |
| Accepting | 27 | 21 |
| Young collections | 24 | 34 |
| The compiler, once per process | 17 | 60 |
| ApiVersions | | 28 |
| Handlers, and the rest | 61 | 116 |
| In all | 165 | 293 |

Only the ApiVersions response was wasted work, and it is now encoded once per version. On one small node, 8,000 connections with that request alone took 112, 103 and 120 µs each before, and 88, 92 and 78 µs after,
in alternating runs with equal responses. The stampede was not measured again. Inheriting the socket options from the listener would save 5 µs, and was not built.

Writes and accepts alone are 0.6 s of CPU time for 10,000 clients, which is 2.5 s on a quarter of a core, after 0.9 s of failover. So no trimming meets 3 s on the hosts of the run with 1,000 brokers.
