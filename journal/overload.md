# Overload and cold starts

## Problem

The main job's own warm-up [failed thousands of appends](final-checks-of-0.4.md#the-cold-start-of-the-main-job), and an overloaded cluster's goodput
[fell instead of staying at its peak](bugs/k20-unexplained-failures-under-cpu-shortage.md). The goals: no append fails at a rate that the warm cluster sustains; at twice the saturation rate, 90% of the
peak goodput, no recovery of a healthy segment, no repeated elections, and a normal p99 within 5 s.

All real runs used four cores of a virtual machine with a load average of 25 to 130 on 32 cores, and up to 7 cores of steal time. Equal runs differ by a factor of two or more.

## The feedback loops

| Loop | Evidence | Change |
|---|---|---|
| A loop reads all waiting appends in each iteration, so iterations grow to seconds. Clients close connections that are silent for 0.6 s, and repeat their batches, lookups and subscriptions. | Six simulated brokers of 0.1 core: 5,000 records/s for 15 s lowered the goodput from 2,000 to about 100/s, with 7,000 closed connections. It stayed there at 2,000/s. | `AppendThrottle`; late pings extend the silence limit |
| A producer sends every 10 ms whatever its round trip, so its backlog waits at the broker as tiny batches. | The table below | `FramePacer` |
| The compilers have a low priority, so a saturated core leaves the code interpreted, which saturates it. `seglog server` had an exception for one core, and the launcher did not. | Three cold brokers on two cores, at 100,000 records/s: 2,000 to 10,000 acknowledgements/s for the first 9 s | The launcher has the exception too. |
| The warm-up was off with one core and with security. With 1 GiB it would also have been off, because the serial collector reports 506 MiB of a heap of 512. | Of a cold loop's samples, 23% were interpreted, 23% loaded or linked classes, and 6% ran optimized code. The compilers took another 60% of the loop's time. No method had over 4%. | It runs from 480 MiB on, and with temporary certificates. |

## Each change alone

Simulated: three brokers, 24 producers and 36 consumers, one seed. Failures are delivery timeouts of 10 s.

| Changes | 0.1 core, 5,000 records/s: goodput; failed; closed connections | 0.2 core, 14,000 records/s on fewer ranges: goodput; closed connections; elections |
|---|---|---|
| None | 646; 7,041; 1,376 | 7,729; 496; 5 |
| Silence limit | 1,711; 1,574; 315 | 11,679; 8; 0 |
| Throttle | 1,750; 1,141; 205 | 11,526; 13; 0 |
| Pacer | 966; 3,870; 1,826 | 12,926; 39; 0 |
| Silence limit and throttle | 2,257; 125; 15 | 11,960; 1; 0 |
| All three | 2,618; 324; 4 | 12,905; 0; 0 |

Those runs preceded the throttle's slower growth. With it, the load of `GoodputTest` at a backlog of 600 records per producer had 10,100 to 13,300 records/s, at most 26 closed connections and no election or recovery
in eight seeds. Without the changes, three seeds had 3,500 to 7,000 records/s, over 300 closed connections, and up to 9 elections.

Real, the first 15 s of three cold brokers on two cores, with 100-byte values at 100,000 records/s, in single runs:

| Build | Records/s | Failed |
|---|---|---|
| Before | 30,701 | 2,013 |
| The three changes above | 12,263 | 4,841 |
| Only the compilers' priority | 62,274 | 0 |
| Both | 49,376 | 1 |
| Both, with only the optimizing compiler at a low priority | 50,834 | 0 |
| Both, and the warm-up | 86,744 | 0 |

The compilers' priority and the warm-up decide a real cold start. The other changes show no gain there, and may cost something.

## Results on real processes

`bench --workload teams -w teams=4 --rate 6700 --warmup 15s`, with four brokers of 1 GiB on two cores and the generator on two others. The builds alternated.

| Build | Failed | p50, s | p99, s | Start of the cluster, s |
|---|---|---|---|---|
| 0.4 | 2,415; 13,738; 16,140 | 1.9; 5.5; 7.8 | 9.6; 14.5; 16.3 | 8; 10; 11 |
| All but the warm-up | 361; 1,437 | 2.4; 2.9 | 8.6; 9.4 | 12; 8 |
| All | 80; 3; 52 | 1.1; 0.7; 1.9 | 8.0; 7.2; 8.3 | 16; 16; 17 |

With six brokers and the generator on the same four cores at 10,000 records/s, 0.4 failed 0, 0 and 232 appends, all but the warm-up 225, 543 and 46, and all 138. **That case did not improve.** Each broker is a scheduling group
of its own, so the cold generator gets a seventh of the CPU time, and its one-second timer ran up to 4 s late.

Overload: three small brokers on one core, the generator on another, one reader, phases of 9 s. Each pair ran at the same time.

| | At 80,000 records/s: goodput in thousands; p99, s | At 200,000: goodput in thousands |
|---|---|---|
| 0.4 | 53, 70, 73; 6.2, 2.4, 2.2 | 77, 61, 133 |
| Now | 74, 77, 75; 1.7, 1.1, 2.1 | 88, 137, 45 |
| Now, with and without the throttle | 75 and 77; 1.2 and 1.1 | 121 and 119 |

No run had an election or a recovery. At 200,000 the generator was saturated too, and the last pair's CPU figures are inconsistent, so that column shows little. In one earlier pair with three readers, run one after the other,
0.4 had 83,000 of 160,000 records/s and this build 51,000, with 0.8 and 4.2 cores of steal time. The collapse of the simulator did not occur on these real brokers, once they were warm.

## What failed

| Attempt | Result |
|---|---|
| A throttle from 32 batches on | Long iterations have other causes too, so appends starved: 3,200 failed in a simulated cold start, against 550 without a throttle. The minimum is 128. |
| Growing the limit by half per short iteration | Work returns from peers in bursts, so iterations of 2 and 300 ms alternated, and 4 of 6 seeds had elections. Growth now waits for 500 ms. |
| Restarting a link's interval at every frame | Full batches postponed quiet ranges for 3 to 4 s. `FramePacingTest` shows it. |
| A paced round in frames of 96 KiB | A flood over 3,000 ranges raised a light tenant's simulated p99 from 18 to 26 ms. Frames of 128 batches give 18. |
| Pausing every connection at the end of the budget | Thousands of clients with one batch each took turns for nothing. `ManyProducersTest` shows it. |
| A window of batches in the producer | Not built. A latency that the window does not cause, such as a slow disk, would shrink it to its minimum. |
| Only the first compiler (`TieredStopAtLevel=1`) | 1,049 failures in one run with six brokers |

The wrong guess was that the first record of a range costs too many shard operations. Of about 3 reads per range, 1 loads it and 1.7 are the lookups of 20 clients per topic. They come in batches, and `SealAndOpen` is under 3% of a cold loop.

## Costs

- A broker with one core or with security starts up to 6 s later.
- A record can wait up to 500 ms longer in a producer whose broker has a queue.
- After a late ping, a client needs gossip's suspicion, or up to 5 s, to leave that broker.

## What stands in the way

- **Half a core does not run a cold JVM in time.** The warm-up ends after 6 s, unfinished, and the compilers use another 10 to 15 s of CPU time for four brokers under load. Almost nothing is acknowledged in the first 3 s, and
  the first record of a quiet range passes through a lookup, a load, an opening and replication, each behind that backlog. The slowest just exceed 10 s.
- **Kafka's produce requests are not limited per iteration,** and neither are lookups, subscriptions or a follower's input.
- **A broker still appends batches that have expired.** The protocol has no deadline. `Producer.send` bounds the backlog, but `ProducerCore.send` does not, and the bound is at least 1 MiB.
- Brokers with several cores keep their compilers at a low priority. They were not measured on saturated hosts.
- Repeated elections after a full restart were not reproduced.
