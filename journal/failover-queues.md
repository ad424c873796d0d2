# Queues in a rack loss and at a data center's return

## Problem

At 1,000 small brokers, a silent rack stalled appends for 5 to 12 s, and a data center's return stalled the healthy side for 11 to 17 s.

## Where the time goes

The traces and host counters of release 0.4 at 1,000 brokers ruled out the timeouts. In the rack loss, most followers detected their leader's failure after 0.5 to 0.7 s, and all of the rack's shards had a leader after 1.2 s.
The long waits belonged to a few shards whose leader's loop was saturated, at about a quarter of a core. Shard reads rose from 12,000 to 48,000 per second in the rack loss, and from 15,000 to between 100,000 and 178,000 at the return.
CPU profiles of four shard leaders are flat: applying commands takes 5%, and answering reads 3%. So the order and the number of messages matter, and the cost of one operation does not.

A throwaway harness logged every hop of each append in the simulator: 90 brokers of 0.055 cores, 11 shards, 15 relay groups, 47,000 ranges, and the `teams` workload with Zipf traffic and three readers.
A tenth of the brokers were paused for 15% of the time, for 120 ms on average. Bytes beyond 16 KiB of a frame cost 40 ns instead of 150.

| Cause | Wait in a trace | Change |
|---|---|---|
| A producer's lookup became deferrable after one unanswered attempt, as in any slow election. It then waited behind all consumers' lookups. | 8 to 25 s | It never is. Each relay has its own window, which already limits the returned side's share. |
| An urgent operation waited for the request in flight, at the origin and again at the relay. | 1.2 s per hop | It waits for a quarter of the oldest request's age. |
| A relay had the window of one broker, which slow answers under light load shrank to 8 for good. | 1.3 to 4.5 s | The window is the group's share, and recovers after each backlog. |
| Checks and completion reports of replicas had no window, and the reads for rolls of quiet ranges were urgent. | A third of a leader's operations at the return | They are deferrable, and a deferrable backlog pauses while answers are slow. |
| Clients kept their bootstrap broker for all lookups. | Those brokers were in most of the slowest traces | A client moves to a broker that it has learned, after 32 lookups. |
| A leader stepped down after 1.2 s without a quorum, while congestion doubled its followers' timeouts. | 3 to 6 s, repeatedly | Congestion extends both. |
| A live leader that had lost its followers refused appends until their queued seal. The client then waited at the returned follower. | 3 to 4 s | The append waits, once a shard has answered that loop. |
| A follower read the shard to redirect requests to a leader that had only been slow. | One shard round trip | It uses the route that it follows. |
| A saturated leader had three batches in flight, each with a clock sample and an entry for every voter. | See below | One batch while its loop is over 75% busy |
| A snapshot chunk of 1 MiB silenced a slow learner for 1.6 s. Its ranges failed over, and the leader restarted the transfer, for the whole outage. | 2 to 5 s in `DatacenterReturnTest` | Chunks are a 128th of the snapshot, from 64 KiB. |
| At the return, each shard replaced its retained voter, because gossip reported a neighbor first. All leaders also resumed their balancing moves. | 39 configuration changes in 16 shards | None within 25 s |
| A keyed record waited for a fresh range count. | One lookup | A topic in use is refreshed in the background. |
| A degraded relay was kept while it had requests in flight, and a broker relayed as soon as it had joined. | Not seen in a trace | Both are avoided. |

## Results

The table has the longest append in s, for seeds 3, 4 and 5 of that harness. The rack is lost 12 s after the return. **The later build also has other changes**, to degradation, gossip, ReadIndex rounds, optional rolls and client pacing,
and the rows above were not timed one by one, because two seeds differ by more than most of them gain.

| Phase | Before | After | Appends over 3 s, before; after |
|---|---|---|---|
| Cut | 2.2, 2.1, 2.3 | 1.2, 1.9, 1.7 | 0; 0 |
| Return | 9.8, 7.8, 3.9 | 2.4, 2.5, 3.6 | 481; 7 |
| The cut side's backlog is acknowledged | 11.7, 9.4, 9.9 | 8.1, 9.1, 9.8 | |
| Rack loss | 4.0, 8.4, 4.0 | 2.5, 2.7, **3.6** | 138; 3 |
| 1,800 new topics each hold a record | 3.5, 5.3, 5.3 | 2.9, 3.5, 3.1 | |

| By itself | Without | With |
|---|---|---|
| One batch on a saturated loop: `DatacenterReturnTest`, seeds 1 to 3, s | 4.2, 2.1, 1.2 | 1.7, 0.7, **1.6** |
| The same: kept leaders in the first 2 s of `FailoverCostTest`, six seeds, ms | 95, 87, 94, 95, 93, 74 | 69, 58, 78, 82, 63, 62 |
| The same: rack loss in the harness, two seeds, s | 2.3, 1.9 | 2.1, **2.1** |
| Small chunks: `DatacenterReturnTest`, seeds 1 and 2, s | 2.5, 0.7 | 0.4, **1.2** |
| No balancing move at the return: that second of `FailoverCostTest`, three seeds, ms | 72, 80, 97 | All below 45 |

## Costs

- The returned producers' lookups are urgent again, which doubles that class at the return.
- A producer looks up a topic once more after its last use. A topic without a record for a whole interval still waits for its range count.
- A client with many lookups opens one more connection.
- Consumers' lookups, quiet recoveries and replica reports wait longer while a shard answers slowly. After a move of its leader to a distant site, they pause until the base round trip has risen, which takes 15 s for 150 ms by calculation.
- A snapshot of up to 8 MiB needs up to 128 round trips instead of 8.
- A voter that does not return with its data center is replaced 5 s later.
- Under congestion, a leader that can only send keeps its shard for up to 3.6 s.

## The margin of `FailoverCostTest`

Its limit of 100 ms for kept leaders meets three bursts on brokers that are 70% busy. The voter moves at the return are gone. The other two remain, and **the margin is still missing**: six seeds of one build took 100.5, 70, 81, 80, 67 and 60 ms.

- From 0.5 to 0.9 s after the cut, 430 recoveries, the elections and the clients' backlog fill all six brokers. An append takes four or five loop iterations of about 20 ms.
- From 2 to 4.5 s, learners receive their logs part after part without a pause, sometimes two on one broker. One part per tick would spread that, but delays the replacement, and was not built.

## Failed attempts and wrong guesses

| Attempt | Result |
|---|---|
| The guess that congestion-stretched timeouts add up at 1,000 brokers | The followers' logs show limits of 500 to 600 ms in nearly all cases. |
| Pausing deferrable backlogs | No gain was shown in the simulator: the returned side's checks took as long as before. It is kept for leaders that answer in more than 100 ms, and only a unit test covers it. |
| Tripling a client's silence limit after a false timeout | No gain: 8.3 s against 8.1 s at the return |
| 20 to 25 ms between groups of urgent recoveries | 59 to 113 ms in `FailoverCostTest`, no better |
| Always one clock sample; also one entry | 68 to 90 ms; 54 to 78 ms. Both add half a round trip on an idle leader, so the limit follows the load. |
| A first model charged 150 ns for each byte of a snapshot, and slow hosts had 57% of the speed | Those brokers were saturated before any fault, and hid every change. |

## What remains

- **A producer's first lookup of a topic still waits for its shard.** A voter's stale answer would end that, but needs a bound on its staleness for the range count, and a rule for recreated topics. It was not built.
- A client leaves a live leader whose loop is silent for 0.6 s, and needs a new connection and a probe to return. Those are most of the slowest appends at the return.
- A rack loss is slowest where both followers of a lost leader are on slow hosts, because the fence needs both.
- Returned consumers still look each topic up about twice.
