# The timeline of a data center outage and of its return

## Problem

After [the link and the budget](failover-cost.md), a cut still stalled appends for 2.4 to 4.3 s, and ranges with a live leader for up to 2.9 s. At 1,000 brokers the return stalled the majority's appends for 16.9 s.

## Where the time goes

A throwaway patch logged each step of each range, and a script sampled every thread. The run has 21 small brokers, 128 shards, six cores that were 93% busy before the cut, and 4,000 records/s. Times are ms after the cut, in `a10aed03`.

| Step | Half | 90% | All | Limit without CPU time |
|---|---|---|---|---|
| Followers detect the leader's failure (8,500 ranges) | 504 | 562 | 595 | 500, the timeout |
| First pre-vote of 42 shards | 606 | 875 | 875 | 500 to 700, the timeout |
| The shard has a ready leader | 1,350 | 1,557 | 1,595 | Three round trips later; 580 and 690 on nine light brokers |
| Fenced, of the 1,200 ranges with a client by 1.2 s | 1,096 | 1,322 | 2,338 | One round trip after the client |
| Sealed and reopened | 1,830 | 2,238 | 2,816 | Three round trips after the later of both |
| Acknowledged | 2,018 | 2,464 | 2,804 for the longest single append | |
| Sealed, all ranges | 4,047 | 9,923 | 15,000 | The background budget |

**A round trip took 250 to 300 ms, because the cores were full.** From 0.5 to 3 s the loops used 4.2 cores, the compilers 0.9, the collectors 0.3 and the disk threads 0.4. A surviving loop ran 25% of the time, and waited for a core 70%.
The cut-off brokers took one of the six cores. The profile is flat: Raft 0.4 cores, sends 0.3, recoveries 0.2, clock pings 0.1. An ordinary append to a live leader took 100 to 160 ms at the median, and up to 0.9 s.

## The cut

Three alternating runs on an otherwise idle machine timed the first six rows together. The longest append went from 5.9, 5.0 and 4.7 s to 3.3, 3.4 and 2.7 s; at 1,500 records/s from 3.4, 2.5 and 2.1 s to 2.3, 2.4 and 2.0 s.
That comparison includes two changes of others to small brokers. The last column is what a trace or a simulator test shows for one change.

| Why the last were last | Change | By itself |
|---|---|---|
| A seal timed out after 2 s and joined the background queue, while its clients waited at the other follower | An urgent recovery waits 4 s, and stays urgent twice | The series of 5 to 8 s is gone from the slowest appends |
| A client reached the other follower before the detection, which then left the range to its peer's backlog | It asks that peer | One trace of 4.2 s |
| A batch held one of three slots during its clock sample, and a new leader sampled twice | Samples precede the batches, and omit suspected voters | Not isolated; one round trip after an election |
| Three brokers won 34 of 42 elections | New shards spread their first candidates | Not isolated |
| A follower read the shard to redirect a stale route | It remembers the seal's route | After the return, 1.9 to 2.1 s became 1.1 to 1.5 s |
| A learner applied its whole log in one task | The log comes in eighths, unless a quorum needs the member | 106 to under 90 ms in `FailoverCostTest` |
| On light brokers, a producer still used a leader that had handed the range over and then failed | Replies announce moves | That was the 0.5 s with a "live leader"; a simulator test now bounds it at 100 ms |
| A second failure: the client waited for the absent follower | It leaves one that gossip had suspected before | 3.6 s to under 2 s |
| A second failure: a disk hung beside a sole follower | The link is held after 1.5 s without a commit. A sync that slow now costs rolls during an outage. | 3.1 s to under 2 s |
| A second failure: the leader refused, and the client asked the follower that had just failed | It asks only one that answers a ping | 1.7 to 2.0 s became 1.3 to 1.4 s, over six seeds |
| A roll met a transfer of the shard's leadership | No transfer for 30 s after a return | 213 ms at one seed |

## The return

One machine's scenario has no clients on the cut-off side. `DatacenterReturnTest` has, with 24 brokers, two shards and 31,000 ranges. Rows are cumulative single runs, and give the majority's longest append.

| Version | 0.10 cores per broker | 0.06 cores | Range reads in the first 3 s, at 0.10 |
|---|---|---|---|
| Before | not run; 1.4 s with half the ranges | 6.1 s | |
| Classes for operations that no append awaits; a returned leader reads before it proposes | 2.7 s; 0.8 s with half the ranges | 5.6 s | 5,300 |
| A window for a consumer's subscriptions | 0.8 s | 2.0 s; 2.8 s at another seed | 7,500 |
| Four readers per former route without a shard read | 1.0 s | 3.6 s | 1,600 |

I expected the shards' queues to be the cause, and they were only the smaller one. The returned consumers subscribed to thousands of ranges on the few brokers that had recovered them. Those loops were silent for seconds, so clients left them,
followers recovered their ranges, and one lost its shard's leadership. The last row's gain is in reads; its stalls are first lookups, and within the noise between seeds.

## The return on real processes

Those changes gained nothing on 270 real brokers, and the guess was the returned consumers' lookups. `bin/scenario --parts 3` now puts clients on the cut side, and a throwaway patch counted operations by origin and timed each queue.
With 21 brokers, 3 shards and spare CPU, the majority's shard leaders got 32,700 reads in the 10 s after the return. That is 11,000 per shard, against 7,800 at 270 brokers.

| Origin | Reads |
|---|---|
| Consumers' lookups, mostly `RouteChecker` of the returned ones | 10,100 |
| Checks of replicas | 9,400 |
| Deferrable range reads, nearly all by returned leaders that ask who sealed their segments | 7,700 |
| Producers' lookups | 3,800 |
| Range reads for appends | 1,600 |

**The number of reads is not the cause.** That run stalled for only 0.35 s, and a shard leader spent about a tenth of its CPU time on answering reads. The stall appears when the cores are full: with 30 brokers on 5 cores, the p99 before the fault
was as on the real hosts, and the return stalled for 3.7 to 4.2 s. Each loop then lags by 100 to 250 ms, and a lookup has about ten hops and waits. Nearly all of the longest appends waited for a lookup; those that needed no shard took 1.2 to 1.5 s.
The returned producers' lookups shared the majority's class. The window of deferrable reads was reset after the silence, took a congested round trip as its base, and so did not shrink.

| Change, on 30 brokers and 5 cores | Longest append after the return, s | Result |
|---|---|---|
| None, with the patch | 4.2, 3.7 | |
| A relay gets its whole group's share of the window, and urgent operations never wait for a request in flight | 3.9, 4.7 | No gain: the backlog only arrives sooner. On 6 cores its runs were within the old ones' 0.7 to 2.1 s. Not committed. |
| That, with no background work and no consumer requests for 6 s | 2.8 | An experiment, which bounds the gain from deferring those |
| A first version of the next two rows together; with the larger windows too | 1.8; 2.0 | Single runs, and better than the repetitions |
| **A lookup after an unanswered one is deferrable, and deferrable windows keep their base** (`e6a4491a`) | 4.3, 4.6, 1.8, alternating with 5.1, 6.0, 7.8 | Chosen. The two parts were not measured separately. |
| That, and no balancing plans while a leader refuses moves (`75654e25`, removed in `44796a07`) | 5.1, 2.3, 3.3 | It saves about 4% of the CPU time, but shows no gain. |

The chosen change lowered the worst second's p99 from 2.8, 4.3 and 5.9 s to 2.5, 2.2 and 1.2 s. The cut side pays: its last waiting append took 9.6, 11.1 and 8.1 s instead of 8.7, 7.9 and 9.6 s. The host was shared with builds and tests.
A first version raised the base with every answer. By calculation, a long backlog would then have raised its own base to 750 ms within about a minute, so it rises only at the smallest window.

## Ranges with a live leader

The figure of 0.7 to 1.3 s was mostly not about such ranges. In one trace, its four longest appends, of 0.9 to 1.3 s, were to ranges that balancing had moved to the lost data center after the sample of leaders; the others took at most 0.4 s.
In a trace without such moves, three first lookups took 0.17 to 0.38 s, and no other append more than 0.13 s. The scenario now reports both kinds separately. Three untraced runs still had single appends of 0.5 to 0.8 s
with a kept leader. That is the length of a client's silence timeout, so I suspect routes from before an earlier move, but no trace shows it.

All 24 traced seals with a kept leader were balancing rolls between 3.9 s before the cut and 0.1 s after it. The outage caused none. Nothing was changed for either figure.

## Kafka clients waited for the background budget

The first run of `rack-kill` with Kafka's Java client stalled for 13.8 s, until after the broker's restart. An inactive range is recovered early only if a request waits at its follower, and a Kafka client only refreshes its metadata.
A Metadata request that finds a failed leader now sends the follower an offset query (`67a87aa6`). With two producers instead of eight, in alternating runs:

| Longest append, s | Before | After |
|---|---|---|
| Killed | 4.9, 6.4, 5.5 | 1.3, 1.4, 1.7 |
| Silent, with a request timeout of 3 s | 6.2, 4.4, 3.7 | 3.2, 3.2, 3.2 |

This makes all ranges of the requested topics urgent, also those without a waiting record, and its cost on many hosts is not measured. Naming the follower as the partition's leader would hasten only the ranges with appends.
It was not built, because admin clients would then see an offline partition as online.

## What remains

- **100 ms with a live leader is missed on real processes.** Beside the CPU time, a producer's first lookup of a topic waits for an election, 1.2 to 2.7 s in the traces. A stale lookup from a voter would end that, and could give a new producer an old range count. It was not built.
- A range's own roll stalls it for three round trips. After a long outage that was 103 to 163 ms at one or two of six seeds of `FailoverCostTest`, before the last changes; the default seed meets 100 ms.
- Each returned consumer still looks each topic up about twice. That is now deferrable, and not cheaper.

## Rejected, or not built

| Option | Why |
|---|---|
| Ten times higher compile thresholds | Worse: 4.5 to 8.4 s against 2.7 to 3.4 s. The interpreter costs more than the compiler. |
| A lower priority for the compiler | No gain in one noisy run |
| Reusing a clock sample for a second | By reasoning: a suspended leader could stamp a seal early, and retention would delete records early. |
| At most five rolls beyond the budget in a shard's group | Three copies no longer returned within 20 s, at all six seeds. Not committed. |
| Loading a topic's ranges together | Range reads were 60 to 90 per half second at the cut, beside 900 seals. |
| One digest per link | Not measured on real processes. In the simulated return, checks and updates of replicas are about 400 per second each, in the classes of weight 1, and probably concern sealed replicas, which such a digest does not cover. |
