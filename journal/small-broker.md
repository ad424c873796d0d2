# The cost of an idle small broker

The targets are 1% of a core, 100 MB and 24 threads with 3,750 active replicas. The figures are means over 24 small nodes with 4
shards and about 3,900 active replicas each, on one host. CPU time and wakeups come from `schedstat`, and TCP segments from `ss`.
Each figure is one run. The 32-core host was busy with other work, so its CPU figures vary by about a fifth; the counts do not.

| Change, cumulative | Wakeups/s | TCP segments sent/s | CPU, 32-core host | CPU, 8-core VM |
|---|---|---|---|---|
| Before | 254 | 381 | 4.6%, 5.1% | 3.8% |
| Suspend heartbeats on replication connections without entries | 70 | 18 | 1.45% | |
| Run periodic timers on a common 50 ms grid | 48 | 19 | 1.6% | 2.4% |
| Sweep settled placement every 10 s; count idle ranges; refresh by shard | 53 | 37 | | 1.5%, 1.7% |
| Refresh in steps of 4 s | 53 | 23 | 1.3% | |

The 2.4% includes a costlier placement check that arrived in between. The first three rows were sampled before most
refreshes of ranges were due. **The 1% target is still missed.** A wakeup costs 200 to 350 µs here, probably because every cache is cold, and
the profile is flat: the event loop and the kernel a third, gossip 15%, the write path's tick 13%, Raft about 15%.

## Heartbeats

About 48 connections per broker each carried 11.7 heartbeats per second, and most drew a separate TCP acknowledgement.

| Option | Result |
|---|---|
| Slower heartbeats | Lengthens every failover. Not built. |
| Followers answer each heartbeat, so that it carries the acknowledgement | By arithmetic, 20 instead of 23 packets per second. Not built. |
| A few followers keep fast heartbeats, and alert the others | That is what gossip's ring probe already does. |
| Suspend after 1 s without entries, and rely on gossip | Built first. At a few batches per second and connection, it never applied. |
| Also stay suspended across rare entries, with a threshold that rises with the connection count | Chosen. Its own gain was not measured. |

Busy connections keep their timing. On a suspended one, recovery starts 100 ms after gossip's suspicion, which takes 450 to 750 ms,
instead of after 500 ms. Without gossip, it starts 0.5 to 1 s after a client asks a follower, or after 15 s. A refused connection still counts
at once. In a simulated rack loss at 1,000 brokers, every range had a new record after 0.7 s.

Not built: stopping the write path's 20 Hz tick while all connections are suspended. Other timers share most of its wakeups, so the
estimated gain was an eighth, and any missed restart would delay a failover.

## Memory

After two data centers were paused in turn, a broker had 70 MB of heap with 19 MB live. The serial collector grows its old
generation to the maximum before it collects it.

| | Private memory, mean and maximum |
|---|---|
| Before the faults | 72, 79 MB |
| Just after them | 142, 176 MB |
| After `HeapTrimmer`'s collection, which paused each broker for 70 to 120 ms | 96, 107 MB |

The peak still misses the target. That run checked the heap every 15 s. On slower hosts a full collection took up to 570 ms, so each broker now draws
an interval of 30 to 90 s. Without the trim, another run stayed at 119 MB.

The only full collections that the JVM started by itself came from the code cache, when the failure paths were compiled: exactly during
a failover. They took 60 to 130 ms, and 300 ms on a saturated host. `-XX:SweeperThreshold=80` removed them.

## Threads

The snapshot worker made 25. Without the class cache's replay thread, and with idle workers ending after 5 s instead of 30 s, the
maximum just after load is 22, and 20 when idle. The peak during faults, 26 or 27 before, was not measured again.

Two options failed, and were committed without a start: JDK 25 has no `-XX:-UseNotificationThread`, and `--finalization=disabled`
stops a JVM that uses the class cache.
