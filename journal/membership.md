# Membership

## Problem

Thousands of brokers need each other's addresses, liveness and load, the shard map and the lost storage
ids, with no controller. A broker's traffic must not grow with the cluster, a silent broker should be
suspected within a second, and a slow broker must not get healthy ones declared dead. Incarnations are
random and a disk may be old, so neither can order two runs of one broker. The Java SWIM libraries that
were reviewed own their threads and randomness or are unmaintained, so they cannot run in the simulator.

## Decisions

Alternatives in this table were rejected by argument and not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| Order of two runs | The new process reads its old record from the cluster and exceeds its version. | A clock can jump back. A counter on disk can be rolled back; it is kept as a hint. |
| Who declares a replaced disk lost | The successor, after it calls the old address and reaches itself. | Anyone who sees a new storage id: one mistyped `broker.id` would then exclude a healthy disk. Comparing addresses: a copied configuration has the same one. |
| New disk at a new address | Refused until `declare-lost`. | Accepting it when the old address is silent: that is also how a typo looks while the real broker restarts. |
| Who declares a member DEAD | Each broker, after a timeout and two unanswered pings of its own. | Gossiping DEAD, with Lifeguard's count of confirmations: when a partition heals, the minority's verdicts would kill the majority. The price is two datagrams per broker and failure. |
| Which suspicions are gossiped | Those with a confirming relay or a refused connection. | All: a broker that can send but not receive would accuse everyone. |
| Own slowness | Lifeguard's multiplier (1 to 8), raised by late ticks, silent relays and refutations. Timeouts count ticks. | Deadlines on a clock expire during a pause. |
| Probe targets | The ring successor, and the placement peers. | Random targets give an exponential wait with no bound. |
| Load | On every datagram, so peers have it fresh. A large change is announced with probability 1/N per tick. | Periodic announcements cost each broker O(N). |
| Anti-entropy | A checksum on each datagram; differing buckets are pulled over TCP. | A periodic full exchange is about 400 KB at 4,000 brokers, even when idle. |
| Bursts | Bounded rumor queues; what overflows arrives by anti-entropy. | An unbounded queue sends each record a dozen times. |

## Scale, simulated

`GossipScaleTest` with `-Dgossip.brokers=N`: one run each, virtual time, 0.2 to 2 ms one-way latency, no
loss, and no CPU cost. Rates are payload bytes sent per broker during the phase. The 4,000-broker run used
a 24 GB heap and took about 10 minutes. It predates the slower idle probes described below; the
1,000-broker run had 1,442 B/s when idle before that change.

| Phase | 1,000 brokers | 4,000 brokers |
|---|---|---|
| All start within 10 s, until every table is complete | 12.0 s, 20 KB/s | 22.6 s, 45 KB/s |
| N/8 shards appear at once | 0.63 s, 86 KB/s | 4.0 s, 81 KB/s |
| Idle | 811 B/s | 1,467 B/s |
| One shard leader change reaches everyone | 25 ms | 30 ms |
| Every broker's load has changed | 11 KB/s | 15 KB/s |
| One silent broker is SUSPECT everywhere | 0.49 s | 0.48 s |
| A silent rack of 40 | 0.90 s, 27 KB/s | 1.13 s, 26 KB/s |
| A silent data center | 1.10 s, 59 KB/s | 3.74 s, 52 KB/s |
| From then until DEAD everywhere | 9.4 s, 24 KB/s | 17.3 s, 44 KB/s |

## What each change gained

**Correlated failures.** A third of the brokers, with consecutive ids, go silent. Milliseconds until they are
SUSPECT everywhere, as median / maximum of 200 seeds. The first version assumed that peer probes would find
them quickly, but most were found one after another along the ring.

| Probe ring | 6 brokers | 9 | 48 |
|---|---|---|---|
| In id order | 680 / 1,045 | 840 / 1,310 | 1,565 / 2,385 |
| In hash order (also has the repeated round below) | 575 / 750 | 725 / 1,045 | 965 / 1,350 |
| And an overdue successor triggers probes of the next five | 575 / 750 | 695 / 895 | 795 / 1,290 |
| And idle brokers probe peers less often | 625 / 750 | 750 / 900 | 815 / 1,385 |

One silent broker takes at most 770 ms at each of these sizes.

**Refused connections.** One immediate round to five members left a member waiting for the next tick, and a
20-broker test missed its 100 ms limit. Repeating the round after 20 ms cut the maximum of 200 seeds at 48
brokers from 220 ms to 25 ms.

**Idle CPU.** The estimate was 0.3% of a core. Ten real processes that ran only membership (C1, a busy
32-vCPU virtual machine, one run each) used 0.84% on the control thread, 75 s after their start. A minimal
Python program with the same timer and datagrams used 0.43%, so the cost is in wakeups, not in encoding. A
broker that writes nothing now probes a peer every 16 ticks instead of 2, in the tick of a successor probe:
0.52%. Between 20 and 35 s after the start, both versions used 1.2%; the whole process of the first version
used 2.1% in a run of 30.

In that run of 30, a SIGKILL was SUSPECT everywhere in 36 ms and a SIGSTOP in 521 ms.

## Bugs found

- **A wiped disk was never declared lost** (1 of 4,000 runs of random faults). The successor can join through a
  broker that does not know its predecessor. Others then replaced the old record and sent it once to the
  successor; if that was lost or the successor crashed, nobody remembered the old storage id. They now keep the
  old record until one of the two is lost. `BrokerIdentityTest` scripts the case, and 6,000 further runs passed.
- **A storage id that no table remembered** (whole-broker simulation). A wiped broker became a Raft voter, all brokers
  lost power before any hint write, and it was wiped again. The shard waited forever for the second disk. The first fix reported such an id
  to the running broker, which declared it lost. It was replaced; see below.
- The starvation test required evidence of timeouts even for 300 ms pauses, which are shorter than the probe
  timeout. It now requires refutations for the longer pauses only. Its check for healthy brokers is unchanged.

## Durable exclusions and joins

Three defects had one cause: gossip makes a fact durable only eventually.

- `declare-lost` succeeded once one broker had stored it, so a rollback of that broker undid it.
- A broker that joined just before a total power loss was in no table afterwards, and could not be declared lost.
- The inference that covered such ids had no address to check, so a process with a duplicate broker id could exclude a healthy disk.

`STORE_GOSSIP_STATE` now writes an exclusion, or the record of a new disk, to other brokers before it takes effect for the operator or
the cluster. The inference is gone: an unknown id is logged, and only `declare-lost --storage-id` excludes it.

| Option | Outcome |
|---|---|
| A majority of all brokers, or a shard | Not built. `declare-lost` is needed exactly when quorums are missing. |
| Adding the joining broker to the table as DEAD | Built first. Brokers were listed before they were live, which broke 24 tests that initialize a cluster once all are listed, and would confuse scripts in the same way. The record now goes only into the hint file. |
| Never repeating an exclusion in the simulator | 2 of 100 seeds failed: a wiped broker rejoined while it was being removed, so the exclusion named its earlier disk. The storing brokers now report a newer disk. One that joins later is a new member, and only then does the simulated operator repeat the command. |

## Known limits

- After a restart, members from the hint file are ALIVE, with old incarnations, until probed or replaced.
- The load of a broker that is not a peer is N ticks old on average after a large change.
- A new disk at a new address that joins through a broker with an empty table replaces the old record without
  making it lost.
- A wiped broker whose only seed is itself joins without registering its disk.
- The two copies of an exclusion are on random brokers. If both are rolled back before gossip has spread it, it is forgotten.
