# Cold and slow brokers: what a verdict measures, and what it costs

## Problem

The [gray-failure rule](gray-failures.md) was tuned for one warm broker with a lasting fault. It also degraded new brokers for a minute, and hosts that lost CPU time for seconds.
Each verdict rolled all of the broker's segments. One run of 0.4 at 1,000 brokers had 433 verdicts, 45,000 measurements and 995,000 planned rolls.

All real runs below shared 4 cores of a host with load averages of 25 to 70, so their latencies show little. The simulated figures are deterministic.

## A cold JVM is no fault

Two brokers joined six under Kafka's Java client. The verdicts named delays of 257 and 329 ms against 37 and 93. The new brokers used 1.5 times the CPU time of the others, at a third of their load.
They were slow, but only load warms a JVM up.

| Option | Result |
|---|---|
| A longer grace period | Rejected by argument: the warm-up took from 5 to over 60 s, and a faulty new broker would keep its load as long. |
| Excuse a JVM that compiles | Rejected by argument: all brokers of a young cluster compile, and the JVM counts pauses as compilation time. |
| Excuse a process that uses more CPU time than its peers | Rejected by argument: so does one that only collects garbage. |
| **Compare the loops' running and waiting time with the references'** | Chosen. A paused loop is not busy, a starved one runs less, and a slow disk or link leaves it idle. Own work needs ten slow measurements or 10 s of them, and none counts while the JVM compiles. |

| Real run | Build | Degraded new brokers | Their share of the writes at the end | Longest append |
|---|---|---|---|---|
| 6 + 2 brokers, 4,000 records/s, saturated | 0.4 | 2 | 0 and 0.85, falling | 14 s |
| 6 + 2, 1,500, saturated | 0.4 | 2 | 0.01 and 0.77, before its verdict | 21 s |
| 12 + 4, 1,500, saturated | 0.4 | 1 | 0 for that one | 56 s |
| 6 + 2, 1,000 | 0.4 | 0 | 0.98 | 5.1 s |
| 6 + 2, 600 | With the rule | 0 | 0.90 and 0.92 | 5.0 s |

These are single runs at different rates, so only the simulated test is a controlled comparison. **The guess that the verdict causes the stall was wrong:** the last two rows have one without a verdict.
In a run at 1,000 brokers with this rule alone, 1 of 50 new brokers was degraded after 30 s, against 8 with 0.4.

The first verdict on pauses or on the disk now ends with its evidence, after about 15 s. A verdict on the link keeps its minute, because an idle narrow link looks normal.

## Slow hosts

Nine simulated brokers had 18 busy and 900 quiet ranges. `SlowHostsTest` has each case.

| Change | Case | Before | After | Cost |
|---|---|---|---|---|
| Ranges leave in proportion to their appends | One verdict of about 20 s | 281 to 359 rolls | Under 54 | The first appends to a quiet range are slow. |
| Pauses need up to seven measurements | Nine episodes of 5 s, with pauses of 30 to 100 ms | 6 or 7 verdicts | 0 | Such a lasting fault is found after about 8 s instead of 4. |
| One retry with another reference, not one per series; screenings every 8 s while all are slow | All paused for 35% of the time | 120 to 127 probes per broker and second | 15 | A mild fault can then take 12 s to find. |

An observer's probe of itself misses its own pauses. With all brokers paused, each sample therefore looked masked by one slow reference, and started a full measurement.

Six real brokers had 4,800 ranges and 600 records/s. Two were paused at a time, and replaced every 4 to 9 s. The builds alternated, and the newer one has other changes too.

| In 34 s | 0.4 | With these changes |
|---|---|---|
| Verdicts | 3, 0, 0 | 1, 0, 0 |
| Planned rolls | 4,564, 0, 0 | 1,107, 0, 0 |
| Measurements | 48, 33, 17 | 41, 13, 23 |
| p99, ms | 101, 108, 119 | 99, 119, 122 |

In the last two pairs, the hypervisor slowed the references too. The p99 is that of the pauses in both builds.

**What failed:**

- Ten measurements of a saturated loop took over 30 s, so 2 of 11 seeds had no verdict on a throttled processor in time. The wait now also ends after 10 s.
- The timer of the load report, at two samples per second, missed short pauses in 1 to 3 of 9 episodes. A broker now samples its timers every 40 ms while it is measured.
- Counting three series with slow references as a lasting overload delayed the verdict after a common delay of 6 s. It is now 10 s of them.
- A range's own history left a long tail on the slow leader, so the leader also uses the mean of its quiet ranges. With one real broker stopped for 150 of every 200 ms, that workload then had 1,266 rolls against 1,473 in 0.4.
- In both builds its p99 stayed at 100 to 170 ms for 25 s after the verdict. In simulation, the first append to each moved range still goes to the slow leader for its redirect. That is open.

## Rolls at a slow shard

In the traces at 1,000 brokers, most slow appends waited for a planned roll at one of a few saturated shard leaders. The read before a roll only showed that the shard answered at all.
An optional roll now waits, for up to 30 s, while that shard's operations take over 100 ms and four times the median of all shards. In `SlowShardRollTest`, the longest append during a drain fell from between 2.1 and 5.4 s to under 150 ms.
A drain or a decommission can take that much longer. A shard that becomes slow between the read and the seal still holds the range.

The first version also deferred the handover of a degraded leader, to which every shard looks slow. Its p99 behind a narrow link was 2 to 9 s.

## A slow start by idle time: rejected

A simulated broker joined six, and its work cost 23 times as much for its first 20 s of CPU time. The figures are the longest appends of eight seeds.

| Limit on the load that it asks for | Median; worst | Runs above 2 s | Cost |
|---|---|---|---|
| Its age over 10 s (kept) | 1.3; 14.8 s | 3 | |
| Steps that shrink with its loops' busy time | 0.3; 3.9 s | 1 | `LocalityTest` had a share of 0.47, below its limit of 0.5. |
| The age, slowed down by busy time | 0.6; 11.2 s | 2 | |
| Its load plus its idle time | 0.5; 3.9 s | 3 | Half the share for 25 s |

None removes the stall, probably because placement adds follower load without a request. Steps by the write delay had a run with 11.7 s at a factor of 25.
The last variant is in "Limit a new broker's requests by the idle time of its loops", and "Remove the limit by idle time from the slow start" removes it.

## What stands in the way

- With 4 + 1 real brokers and Kafka's client, the longest append was 557 ms without the warm-up and 483 ms with an incomplete one, against 10 to 30 ms before the start. With 100 topics and 11 clients instead of 40 and 3, and a profiler, it was 2.7 s.
  A fifth of the new loop's samples in those seconds loaded classes, and the rest was spread over uncompiled code. The warm-up has no Kafka client.
- A secured broker has no warm-up. That needs a transport without listeners, which was not built.
- A saturated shard leader's profile during a decommission is flat. Choosing repair destinations has up to 7% of it.
