# A move must save more than it costs

## Problem

After [the locality work](locality.md), the balancer was the main source of trouble. On 1,000 small brokers, a team started on 44 leaders and balancing made up to 17,000 rolls
per second. On 48 hosts at 30,000 records/s each, some teams waited for 4 to 30 s. A roll costs about 100 appends, and nothing limited rolls by what they gained.

All runs below used the same 18 virtual machines with 4 vCPUs in three sites, one run per row. Up to a quarter of some hosts' CPU time was stolen, and that changed from run to run,
so only large differences mean anything. Other work landed between the rows too.

## The waits of many seconds

Nine brokers and nine teams, `bin/scenario steady:10s:90000 steady:40s:270000`. Latencies are over all records, in ms.

| Build | Rolls at 10,000/s per broker | p99 | Rolls at 30,000/s | p99 | Longest | Failed |
|---|---|---|---|---|---|---|
| Before | 7,090 | 139 | 280 | A backlog to the end | | 33,216 |
| With a roll budget, and faster shedding | 2,744 | 77 | about 6,900 | 18,350 | 24,117 | 290 |
| Commit delay counts as slowness | 2,829 | 65 | 6,165 | 553 | 4,358 | 0 |
| Teams start on the 3 brokers of their data center | 50 | 30 | 141 | 69 | 434 | 0 |
| On 2 brokers | 1,833 | 40 | 247 | 183 | 2,900 | 0 |
| On 2, without merges of groups that are not scattered | 0 | 31 | 38 | 68 | 340 | 0 |

**The guess was wrong:** shedding did not cause the waits. The first row has almost no rolls while a team falls behind. One broker's network was saturated. It paused its producers 480 times
per second with 7.6 MB uncommitted, while its loop and disk were prompt. Load is measured in committed bytes, so it looked average or light, and in the second row its peers gave it more. The write
delay now includes uncommitted bytes divided by the commit rate, a new handicap sheds at once, and a slow broker asks for nothing.

Gathering was the other cost. Moving a team from four or nine leaders to one took 900 rolls per broker, and a cluster near its limit is slowest exactly while it is scattered. What it gained was small:
a producer paces its frames, so 2 and 3 leaders cost the same, and hosts were 55 to 61% busy with one leader per team, 62% with two and 63% with three. A team therefore starts on two leaders and stays there. This removed the main
leaders of "Start applications on their share of brokers, and budget moves" again, in "Start a run on two brokers unless the cluster is large". One leader was rejected by reasoning, because any larger
application would start on one broker.

## Many small brokers

114 to 120 brokers, ten per host, and twelve teams with 13,000 ranges and 20 clients each. A run is striped over ten brokers. Its size is unknown when its first and busiest topics are created, so the
width follows the cluster's size. Growing the width with the run was rejected by calculation: the first four brokers would get 88% of the load.

| Build | Leaders of a team | Balancing rolls per second and broker | Sockets per client host |
|---|---|---|---|
| Before, with 1,000 brokers | 44 | 1 to 17 | over 20,000 |
| Wide runs and the budget | not counted | 1.1 | 3,300 |
| With fewer client retries | 11 | 0.4 to 0.8 | 1,300 |
| Shedding only above 1 MiB/s, and later for short delays | 11 or 12 | 0.1 to 0.25 | 1,400 |

The last build started at 600 records/s per broker directly after its cold first writes, and did worse than one that was ramped: p99 1,606 ms, 1.4 rolls per second and broker, and 16 leaders.
It then had 664 ms at 1,000 records/s. Its budget is three times larger at short write delays, which small brokers have even on a saturated host. That was not isolated.

In the third row, over a third of the brokers had a handicap from delays of a few milliseconds. Less traffic does not help such a broker, as the next table shows.

| Records/s per broker | Brokers per host | Hosts busy | p50 | p99 |
|---|---|---|---|---|
| 0 | 10 | 25 to 38% | | |
| 20 | 10 | 54% | 9 | 34 |
| 100 | 10 | 85% | 43 | 338 |
| 600 | 10 | 91% | 48 | 299 |
| 1,000 | 10 | 92% | 60 | 504 |
| 670 | 1 or 2 | 40% | 9 | 21 to 29 |

The remaining limit is the hosts' CPU time. A broker at 100 records/s shares no packet or commit, and takes a fifth of a core; above that, frames grow and the cost stays. Five times longer frame intervals and four times longer commit
intervals changed nothing (p99 295 ms at 300 records/s in both), and the profile is flat. With one or two brokers per host, the same per-broker load meets 50 ms.

## Adding and removing brokers

A follower pair comes from a broker's rank in a ring, so one new broker changed most pairs, and every leader then rolled 4 ranges per second to its new pair. A leader now keeps its pair. A decommission's rolls
came in bursts every 10 s after its first 30 s, because the sweeps had slowed down.

| 18 one-core brokers on 12 hosts | Longest append while one joins | While one leaves | New broker's share at 30 s |
|---|---|---|---|
| Native clients, 12,000 records/s, 31,000 ranges | 174 ms | 190 ms | 0.80 |
| Kafka's client, 4,200 records/s, 2,300 ranges | 578 ms | 99 ms | 0.78 |
| Kafka's client, 6,000 records/s, 15,600 ranges; p99 was 340 ms before the change | 4,522 ms | 1,024 ms | 0.77 |

The last row is [explained below](#kafkas-java-producer). With ten brokers per host the limit of 250 ms is missed even at 30 records/s per broker, where appends wait up to 140 to 480 ms without any change: 549 ms while 6 brokers
joined 114, and 2,015 ms while 6 left, with the busiest host at 96%. A decommission's pace did not adapt to that.

The following runs shared a 32-core host with other jobs, at load averages of 20 to 120. Their timelines show causes, but their latencies are not comparable, and no variant has three alternating runs.
A temporary build printed each slow append, each failed attempt and each Metadata request.

### Kafka's Java producer

Nine one-core brokers, one team with 15,600 ranges, and 2,000 records/s. After a move, each producer's first batch for that range gets a [resend request](kafka-producer-epochs.md), even minutes later.
That request was a `NOT_LEADER_OR_FOLLOWER` with a leader hint, which makes the client rebuild its table of all partitions, and then reload all 1,200 topics. The reload took the brokers 70 to 500 ms, and the
connection's Produce responses waited behind it. In the first run, with eight producers, 853 of 1,292 errors were resend requests. They are now a plain retriable error, which costs one batch 100 ms. For 5 s after a recovery
they keep the hint, because a failover has raised the backoff.

| Resend request | Producers | Load average | Baseline p99 | Longest append while adding | While removing |
|---|---|---|---|---|---|
| With a hint | 8, at 3,000 records/s | 25 to 40 | 247 | 1,548 | 5,407 |
| With a hint | 4 | 50 to 75 | not kept | 1,095 | 17,593 |
| With a hint | 3 | 20 to 60 | 137 | 1,057 | 2,818 |
| Plain | 4 | 30 | not kept | not run | 929 |
| Plain, and the new pace | 3 | 20 | 154 | 1,819 | 807 |
| Plain, and the new pace | 3 | 60 to 100 | 492 | 1,925 | 2,474 |
| Plain | 4 | 65 to 120 | 305 | 1,982 | 1,057 |

Two further runs, one of each kind, were overloaded before their decommission, and had appends of over 20 s. With three producers and about 1,300 rolls, shard reads fell from 75,000 to 52,000.

**Adding a broker did not improve, and still misses 1 s.** It moves the hottest ranges, so every producer gets real redirects, and the client has no redirect without a reload. Its sender thread is already saturated: in a profile of that phase,
about 90% of its samples scan all partitions, and in the seconds with moves 10 to 25% handle hints and Metadata. A range with several batches in flight needs several such slow iterations. With 2,300 ranges the same change took 578 ms.
Not built: forwarding batches to the new leader, which must keep their order across two connections, and answering Metadata from a cache, which would hide deleted topics.

### The first range of a new broker

`dev/check-group-moves` has six ranges, so a new broker rarely gets one. In five runs, the longest append was 25 to 51 ms without such a move, and 400 ms with it. With 24 ranges every run moved some. One timeline after the handover: 40 ms until the
range is loaded, 150 ms for the first shard read, 65 ms to open the segment, and 85 ms for the first commit. The broker loads 200 classes meanwhile, 75 of them lambdas. It had neither the warm-up, which is off with one core or with security,
nor the class cache, which the launcher creates from 8 brokers on.

| Variant, run at the same time | Longest append, ms |
|---|---|
| Unchanged | 1,255, 486, 286 |
| No leaders for the first 4 s | 851, 347, 281 |
| A warm-up with one topic | 432, 118, 93 |

Waiting does not help, because the cost is in the first use. The small warm-up took 4 s or more of every start on that host, and timed out once, so it was not made the default. **This stall remains** for such brokers.

### A decommission follows the latency

Each leader counts a second as an eighth if one of its appends took 50 ms, or one of its rolls 150 ms. The gossiped write delay was not used, because small brokers have a short one even on a saturated host. With twelve brokers
on four shared cores, 18 s had 281 rolls instead of 1,080. The longest append was 1.2 s against 5.9 s, but the baseline p99 was 0.4 s against 4.3 s, so the effect on latency is not measured.

### Two moved segments

That growth run began directly after a stampede, whose paused brokers had caused 110 repairs. The scenario counted from the start of its warm-up. A second count of the same metric, from one second before the brokers started, was 0.
The scenario now counts from their start.

### Leaders per team after growth

`LocalityTest` requires fewer than 3 after 15 brokers have become 18. A trace of the moves showed that a donor often gave parts of both its teams: quiet ranges have seen few writers, and so form small fragments with other labels, which moved whole.

| Change | Mean; highest of 16 seeds | Failed |
|---|---|---|
| Before (12 seeds) | not recorded; 3.13 | 3 |
| A donor names the other leaders of the group that it split, and they are asked next | 2.83; 3.07 | 3 |
| And a request for load splits a group only while the requester is below 0.75 | 2.82; 3.00 | 1 |
| **And fragments below a tenth of the donor's largest one stay** | 2.59; 2.67 | 0 |
| Only the last two | 2.69; 2.87 | 0 |

`AppendStallTest` failed on seed 2 because balancing had moved three ranges out of the rack just before it was paused. The producer had not written to them since, and waited for the old leader's timeout. The test took the shard's routes
for the producer's, and now brings those up to date first. Telling producers of a move would close that window, and was not built.

## What failed

| Attempt | Result |
|---|---|
| Merging whenever the receiver has capacity | The donor fell below its share and took load from other groups. Only negligible parts now merge, unless a group is scattered. |
| Merging only if the donor keeps few quiet ranges | No change in a simulation: those groups counted as scattered, because a few quiet ranges always exceed the limit by chance. |
| Correcting follower load fully | A new broker went from 0 to 1.7 times the median, and then to 0.7. It now asks for three quarters, and for at most 10 ranges per request at low rates. |
| "Shed no cold ranges for a surplus that they cannot remove" | `LoadBalancingTest` failed on 39 of 45 seeds. Removed in "Shed cold ranges again". |
| A new broker first asks the leaders of all its groups | No change: `LocalityTest` ends at 3.0 to 3.1 leaders per team, instead of fewer than 3, on about one seed in eight. Not committed. |
| Blaming decommissioning for false recoveries | The measuring script took a heap histogram of one broker per host during the last scenario. |
