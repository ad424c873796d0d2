# The cost of a lost leader, and a budget for background work

## Problem

A data center outage of 15 s sealed every active segment two or three times, mostly after the return, on brokers without spare CPU. The [resumable link](replication-link.md)
removed the seals for lost followers. Four causes remained: returned followers fenced healthy segments, returned leaders proposed seals that had lost already, every refuted
suspicion checked every active replica, and background work was limited by a window instead of by CPU time.

## Method

`LoadedCluster` simulates 9 brokers with 16 shards, 1,800 ranges, one record per range and second, and a tail consumer on each. Each broker gets the CPU time that makes it 70% busy,
0.19 cores. The counts are per range, from the cut until 45 s after the return. Rows are single runs with one seed, and each includes those above it.

| Version | Shard commands | Shard reads | Recoveries after the return | Stall with a kept leader, at the cut; the return | Stall with a lost leader |
|---|---|---|---|---|---|
| Before the link | 4.79 | 9.63 | 0 | 227; 694 ms | 752 ms |
| Budget, seals that read first, no audit of live replicas, jitter (`aa0ea879`) | 4.17 | 6.23 | 0 | 175; 275 ms | 752 ms |
| The resumable link | 2.28 | 3.26 | 0.45 | 179; 640 ms | 778 ms |
| Fences by agreement, link fence, existing pair (`758c6a58`) | 1.20 | 1.78 | 0 | 256; 186 ms | 746 ms |

The changes of one row were measured together. Two later ones were measured alone:

- The 256 ms were no recovery. All shards replaced a silent voter in the same tick, and the learners applied their logs at once. Starting between 2 and 4 s, by shard id, gave **81 ms**.
  It widens the window in which a second failure ends a quorum by up to 2 s.
- The 186 ms were load balancing, which refilled the returned brokers while their links caught up. They now get no ranges for 30 s. **That postpones 0.17 seals per range; it does not save them.**

In the end a lost leader's range has one seal and any other none. An outage of 105 s rolled every range once after 30 s (stall 41 ms), and once more after the return (90 ms).
One more silent broker, 5 s into the outage, stalled appends for 1.78 s.

## Decisions

**A follower needs a second opinion.** The 4 s timeout after which it recovered alone is gone. It covered a leader whose control loop answers while its data loop hangs, and one that answers but has
dropped the link. Now a follower that others have answered for 4 s sends its segment list to the other follower and the leader, and recovers those that either has abandoned. A flag per leader was rejected by
reasoning: another loop of the same leader may still be sending. A sole follower has nobody to ask, so it reads the shard first. Its leader cannot commit without it anyway.

**The link is fenced one second after the failure, not at once.** At once, a pause of 600 ms would end every quiet segment. The gain is not CPU time, since fences were batched already: with the other
follower's ends in hand, the waiting recoveries survive its failure. That is what allows a deadline of 20 s.

**The other follower waits while seals arrive.** It used to start after a fixed second, so a backlog doubled itself.

**No digest for active replicas.** The plan was one digest per link. But a resume already lists the follower's replicas and replays each missed seal, so an audit after a suspicion simply omits
those on live links. The hourly audit still checks them.

**The budget charges estimates.** Most of an operation's cost arises on other brokers, so a loop cannot measure it. The balance grows with the share of a core that the loop gets when it asks for one.
The first estimate, 0.6 ms per seal, was a third of the truth with 128 shards, where an entry holds five seals. A group now costs 2 ms and each seal 0.5 ms.

**A successor needs a write within 30 s.** A range that is written later pays a second command.

## Real processes

`bin/scenario datacenter-loss:15s --brokers 21 --shards 128 --broker-cores 5 --rate 4000`, with 1,300 ranges per broker and Zipf traffic. Other work held the 32-core host at a load average of 40 to 200,
and took up to a core of the five, so **the counts are results and the stalls are indications.** No run failed an append or a check.

| Version | Seals per range | Seals with a kept leader | Shard reads | Stall | Stall after the return | Stall with a live leader |
|---|---|---|---|---|---|---|
| 0.3 | 1.89; 2.14 | 31,273; 35,985 | 23,058; 23,850 | 3.5; 2.8 s | 3.3; 1.9 s | 3.5; 2.6 s |
| `fc96b549`, before the cost per group | 0.43; 0.41 | 0; 11 | 6,083; 5,872 | 5.9; 3.4 s | 2.3; 1.9 s | 3.1; 3.1 s |
| `45a38d99` | 0.39; 0.42 | 11; 12 | 5,120; 4,628 | 3.3; 3.3 s | 1.4; 1.9 s | 2.6; 2.3 s |

Two runs of `datacenter-and-broker-loss:20s` lost nothing, and most appends waited 2 to 3 s for the second failure. But **a few ranges waited 10.6 and 12.5 s, until the return.** They were not traced; see [below](#a-segment-that-opens-with-a-sole-follower) for the probable cause.
The first cut of the second run stalled appends for 8.5 s.

**These versions missed the stall targets of 2 s and 100 ms.** The brokers used 3.9 of the 5 cores before the cut, and the median append took 100 to 300 ms for several seconds after the cut and after the return.

- A live leader's range waited 3.06 to 3.08 s in four runs at different loads. That matches the native client's 3 s limit for a new connection after a timeout, as when a stale route names a broker that is cut off. It was not traced.
- The profile of the survivors is flat. Raft is about 35% of the extra samples. Each entry with a seal also pings all voters for a clock sample, which doubles its messages and adds a round trip.
- Polling the waiting subscribers at each tick was 6% of the extra samples, and passes over a failed link 5% of the first wave. Both now run a tenth as often.
- Load balancing moves ranges among the survivors. It now waits while a loop has a backlog of recoveries, but the kept leaders' seals above are still its moves.

## A segment that opens with a sole follower

A segment opened with a held follower, and its leader failed before the other follower had `OPEN` and `SOLE`. That follower's fence was no quorum, so the range waited for the end of the outage.
The proposal now tells the shard that the successor starts with a sole follower. An original incarnation without the replica has acknowledged nothing, and no `REVOKE`, so it may seal the segment empty.

| Option | Verdict |
|---|---|
| A flag in the shard's segment, with the sole follower listed first | Kept. The model has no violation in 12.5 million states, and a counterexample if the leader ignores the flag, or if an empty replica or an old disk counts as unopened. |
| No flag: the first follower of every segment must open before a commit | Rejected by reasoning: every roll would wait for one particular follower. |
| The flag only requires the `OPEN`, and `SOLE` follows as before | Rejected by reasoning: a follower with only the `OPEN` cannot tell whether the other one counts. |

One run of `datacenter-and-broker-loss:20s` then had no blocked range, and the second failure stalled appends for 1.8 s. The window is narrow, so the schedule in `SoleFollowerSafetyTest` is the proof, and that run is not.
Two failures within the 1.5 s before a link is held still block a segment, as any double failure does.

## The slowest appends, traced

A throwaway patch logged each attempt of every batch that took over 80 ms, and a script sampled the CPU time of each thread. The runs have 21 brokers on six cores, and uniform traffic over the topics.
The host's load average was 40 to 170. **Runs of one build differ by up to 2.4 s, so only the return's gain and the counts exceed the noise.** Each row includes those above it.

| Version | Stall at the cut | After the return | With a live leader | Seals per range | Balancing rolls in the outage |
|---|---|---|---|---|---|
| Before | 3.0; 5.3; 2.9 s | 2.3; 1.8; 2.0 s | 2.4; 2.8; 2.5 s | 0.40; 0.37; 0.39 | 494; 172; 396 |
| Followers before returned leaders, budgeted catch-up, postponed balancing (`d0218906`, with a profiler) | 4.9 s | 1.1 s | 4.5 s | 0.36 | 0 |
| Experiment: no recovery is urgent without a client; squared contention without a floor | 2.3 s | 0.9 s | 1.8 s | 0.35 | 11 |
| Kept: 1 s of recent writes in a backlog, squared contention with a floor, former routes (`434b9242`) | 2.5; 2.7; 2.6 s | 1.4; 1.8 s | 1.9; 1.6; 1.9 s | 0.35 | 8; 3 |

The changes of a row were timed together. The traces show what each one removed:

| Cause | Wait | Change | Afterwards |
|---|---|---|---|
| A producer had not written a range during the outage, and sent to its returned leader. That one repeated a cached `SHARD_UNAVAILABLE`, which the client retried in place. | 1.9 to 2.3 s | That refusal, or a leader's return, sends one request to a follower. | No such series among the slowest; the follower's shard read takes up to 1.3 s |
| Balancing had moved a range, and its former leader read the redirect from a shard in an election. | 1.2 to 2.1 s | A loop remembers 1,024 former routes. | A median of 40 to 50 ms among the traced redirects |
| Balancing moved ranges by loads that the outage had distorted. | Each move leaves stale routes | It waits while a link is silent, and for 30 s after a resume. | See the table |
| About 3,000 recently written ranges were recovered without a client, while 42 shards held elections on the same cores. Some shards answered nothing for over 2 s. | Up to 4.9 s | In a backlog, only writes within 1 s are urgent. | See the table |

**What remains is CPU time.** The brokers use 4 of 6 cores before the cut, and 5.5 to 6 for eight seconds after it and twelve after the return. In the first seconds the compiler takes up to a core, because each of the 21 JVMs
runs the failover code for the first time. An ordinary append to a live leader then takes up to 0.6 s. The slowest appends of a lost leader wait 0.6 s for the client's timeout, and 2 s at the follower for an election and a seal.
The slowest appends of a "live leader" had a stale route to a broker that was cut off, so they wait as those of a lost leader do. The kept leaders' seals that remain (1 to 61) exceed the balancing rolls in the outage; they are probably
moves in the 4 s between the scenario's sample and the cut.

With Zipf traffic, the slowest appends of live leaders (2.0 s) waited 1.7 s before they had a batch, probably for a first lookup during an election. A cluster of 9 brokers that used
1.6 of 6 cores stalled for 0.75 s, and 99.8 ms under live leaders. The client's 3 s limit for a new connection was not among the slowest appends, but `TwoCopyFailureTest` shows it: the client asks the absent follower first.

On an idle but slower host, with a shorter warm-up, the brokers used 5.2 to 5.6 of the 6 cores. These runs alternated, and a timeout of 74 s around the command ended the third ones of `434b9242` with 21 brokers:

| Traffic | Stall at the cut: `d9ab1ddf`, `434b9242` | After the return | With a live leader |
|---|---|---|---|
| Uniform | 5.6; 4.8; 3.9 s, 4.3; 2.4 s | 1.9; 1.9; 1.8 s, 1.2; 1.4 s | 3.9; 3.1; 3.4 s, 2.9; 2.3 s |
| Zipf | 2.9; 3.6; 3.5 s, 2.9; 2.8 s | 1.1; 1.1; 1.8 s, 0.7; 1.4 s | 2.7; 3.6; 3.0 s, 2.2; 2.8 s |
| 9 brokers on a third of their cores | 0.88; 0.82; 0.76 s, 0.74; 0.78; 0.82 s | 72; 95; 121 ms, 69; 77; 60 ms | 766; 623; 110 ms, 659; 770; 522 ms |

The last column of the last row is a wait of the protocol, since CPU time was plentiful. It was not traced.

A run with `--kafka` lost nothing but measured no stall: its p99 was 62 s before the cut, with the brokers on 1.9 cores, so the generator on two cores was probably saturated.

In one outage of 10 minutes, the traces have 2.6 s at the cut, 0.66 s from 25 s until the return, and 0.55 s after it. The scenario then failed before its final verification, because the timeline exceeded the size limit of one record.
 The clock sample of each seal was left alone, because retention depends on it.

`FailoverCostTest` found one more waste: a segment whose link had been held for 30 s could roll to a pair whose silent member had been held for less, and then rolled again. An overdue link now ends the use of an interrupted pair.

## An independent check

It covered deferrable operations, former routes, notices of moves, the subscription window, paced catch-up and the clock samples. It found no loss, and two faults of former routes:

| Fault | Test |
|---|---|
| A deleted range kept its former route. If the shard took over 25 ms, that route answered every append first, so the broker never reported the deletion. | `FormerRouteTest` |
| While a shard was unavailable, one failed attempt made a Kafka gateway replace its route with an older former route. | `RangeRouterTest` |

| Run | Result |
|---|---|
| 1,500 seeds from 3,450,000, and `dev/check-upgrade 0.3`, at `8e3ac178` | No failure |
| `bin/fault-suite --seed 346`, nine rounds of six fault types, at `c9129b48` | No violation |
| `dev/audit-promises --seed 345` on six saturated cores, at `c9129b48` | 18.7 million acknowledged records are at their offsets. **`WRITERS_RECOVER` and `FAILURES_ARE_TEMPORARY` failed.** |

- `WRITERS_RECOVER` failed eight times, once before any fault. Over 20 threads waited for a core, and fair shares paused senders. One run with a single fault and without fair shares had no such failure,
  but the host's load had fallen by then, so the two causes are not separated.
- One violation of `FAILURES_ARE_TEMPORARY` is the known race of Kafka's KIP-848 consumer. In the other two, the Kafka producer with the long timeout got an unknown outcome
  directly after an acknowledged record, on the topic with a storage quota and during restarts. Probably a quota's refusal on another range made it renumber a batch whose response was lost, which `EpochGuard`
  refuses by design and the audit accepts only after a failure on the same range. **That was not confirmed.**
- Not tested: the pause of leadership transfers, and notices of moves under access rules.

## Not kept, or not built

- **Pacing urgent recoveries** while CPU time is scarce, 12 every 50 ms. On 0.15 cores per broker, the kept leaders' stall in that burst fell from 151 to 101 ms, and the lost leaders' rose from 883 to 1,067 ms. On real
  processes the latter is the larger miss.
- **Loading all local ranges of a topic in one read.** A topic of 13 ranges on 7 to 10 leaders has under two per broker, and concurrent loads share a request already. Only the other half was built:
  a load whose read times out at a shard that still answers others is repeated instead of refused. Its gain was not measured.
- **Sending applied seals to the returned leader.** The recoverers would have to keep them for the whole outage. One read per segment, within the budget, needs no such state and no Raft entry.

## Wrong guesses

- That the first burst of recoveries was the longest stall of the other ranges. Voter replacement and load balancing were both longer.
- That full collections of the 128 MiB heaps cause the stalls. The logs of all 21 brokers had none from 15 s before the cut.
- That a follower may skip a recovery whenever it hears its leader again. An operator's unclean seal then reported success without sealing, which `SealSafetyTest` caught.
