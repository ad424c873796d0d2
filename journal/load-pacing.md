# Pacing that follows the load

## Problem

Four fixed pauses followed each other on the path of an append: the producer's, the follower frames', the group commit's and the response's. They held 8 synchronous Kafka producers to 3,535 records/s
on idle brokers. Yet no pause limited the wakeups: a loop woke for each packet, so a small broker used all spare CPU on tiny frames, and half of the CPU of `teams` at 60,000 records/s was spent per frame.

## Design

[The architecture](../docs/internals/architecture.md#pacing) has the rules. The reasons:

- **The round is a pause in polling.** It batches everything behind it at once, so the other pauses are shorter than it and rarely add to it. It is the only pause that saves wakeups.
- **It is proportional to the busy share, with no target and no integrator.** A longer round lowers the share, so it settles by itself. A trial that held the loop at 60% gained nothing on `teams`, whose
  loops are below that and should use less still. The wait for a CPU counts as busy, so rounds grow on a crowded host.
- **Load alone cannot tell whether a delay is useful.** One synchronous producer makes a loop about as busy as 20,000 records/s of `teams`. A connection whose requests overlap has shown that it does not wait for its replies.
- **The native producer follows its round trip,** which contains the brokers' rounds. It needs no load signal and no protocol change.

| Not built | Reason |
|---|---|
| Detect a closed loop by the lack of arrivals late in a round | A keyed producer moves between brokers, whose rounds have other phases, so its arrivals look uniform. |
| Pause only the clients' sockets, and answer peers at once | By calculation it halves the latency at equal frames. It needs two epoll sets in one Netty loop, or two more system calls per connection and round. It is the next thing to try. |
| Align the rounds of all brokers by their clocks | It helps only if the clocks and the network's delay agree within a fraction of a round, and it makes the brokers of one host compete at the same instant. |

## Measurements

**Each row is one run or one phase of 4 to 7 s, not three alternating runs.** A temporary patch switched the parameters between the phases of a run. CPU time is that of all brokers, without the compilers.

### `teams` at 60,000 records/s

Three brokers on 4 cores of an idle AMD host. The new build also has the first changes to the link and the store, so only the rows of that build isolate the pacing. Its teams had gathered.

| Variant | µs per record | Loop, % of a core | Acknowledgement p50; p99, ms | End-to-end p50; p99, ms |
|---|---|---|---|---|
| 0.3, two phases | 45.3, 41.0 | 68, 66 | 4.3, 3.9; 8.8, 10.0 | 13.8; 24.4 |
| No round | 42.9 | 65 | 2.9; 7.8 | 7.7; 13.5 |
| A round of 6 frame intervals | 32.4 | 44 | 5.2; 9.5 | 8.0; 13.4 |
| The same, and twice the producer's pause | 29.6 | 40 | 5.3; 8.8 | 7.9; 13.0 |
| A round of 8, and half the pause of pushes | 25.9 | 40 | 5.4; 8.5 | 6.3; 10.2 |
| **A round of 12**, two phases | 25.3, 23.8 | 35, 34 | 6.7, 6.2; 10.9, 10.4 | 9.0, 8.4; 14.3, 13.8 |

The round of 12 was chosen for its CPU time. It **costs 2.4 ms of acknowledgement latency, and misses half of 0.3's end-to-end p50,** which the round of 8 with faster pushes meets for a sixth more loop time.

Gathering a team from three leaders to one, by itself, lowered the loop's share from 45 to 41% and the end-to-end p50 from 24 to 17 ms, in two clusters that shared a saturated disk.
Only almost equal parts count, so that a stray range beside a run's two leaders moves nothing.

### Closed loops

`bin/producer-benchmark`, with three brokers on 4 cores. Each cell is records/s; p50 in ms.

| Load | Idle AMD host, 0.3 | New | Busy Intel host, 0.3 | New |
|---|---|---|---|---|
| `sync:1` | 907; 1.07 | 1,066; 0.90 | 686; 1.06 | 1,259; 0.64 |
| `sync:8`, two rounds | 3,402 and 3,512; 2.1 | 4,655 and 4,728; 1.6 | 2,695 and 2,917; 2.3 | 6,462 and 11,422; 1.05 and 0.60 |
| `shared:8` | 4,783; 1.48 | **3,723**; 1.96 | 4,199; 1.38 | 4,141; 1.74 |
| `bulk:1` | not run | not run | 158,000 | 315,000 |

The targets of 0.45 ms and 15,500 records/s are not reached. The policy gives synchronous producers no pause; what remains was not profiled. **Threads that share a producer lose up to a fifth:** their requests overlap, so they count as an open loop.
A bound on the round by the number of unanswered batches should separate them, and was not built.

### `few-topics` with Kafka's client at 200,000 records/s

Six brokers on 12 cores of the AMD host, with an earlier form of the other pauses. The first two rows were the first phases after 14 s of warm-up, so they are somewhat too high.

| Variant | µs per record | Acknowledgement p50; p99, ms |
|---|---|---|
| 0.3 | 26.4 | 12.8; 22.8 |
| A round of 4 | 25.6 | 12.7; 21.4 |
| A round of 8 | 18.8 | 12.6; 21.0 |
| A round of 16 | 16.1 | 13.2; 24.1 |

### Small brokers

**No target is shown.** 100 brokers on the AMD host's 32 cores, with their generators, collapsed under 1,700 records/s each from a cold start, in 0.3 and in the new build alike: both had a p99 of about 8 s.
25 brokers and their generator on 8 cores of the busy host held that rate with an earlier form of the other pauses:

| Longest round | % of a core | Context switches/s | p99, ms |
|---|---|---|---|
| 8 ms, at 8 frame intervals | 23.8 | 1,390 | 602 |
| 8 ms, at 16 | 22.5 | 1,240 | 1,032 |
| 16 ms, at 32 | 18.6 | 880 | 154 |

The JVM options stay. On 12 overloaded brokers, C2 with the pooled allocator needed 8.3 s of compilation per broker instead of 2.4, and 165 MB of private memory instead of 124. It was still compiling after a minute, and the
cold start is where these brokers collapse. The pooled allocator alone took 150 MB. It would save the 3% of the samples in which the adaptive one allocates large buffers anew.

## Wrong guesses

- **That the old pauses could keep their length behind the round.** With a round of 16 and the commit and frame pauses of 0.3, the acknowledgement p50 rose from 3.5 to 9.5 ms. A commit that misses a poll costs a whole round.
- **That a descriptor per loop for the scheduler's statistics is free.** A generator has thousands of client loops. The file is now opened at its first use, which a client never has.
