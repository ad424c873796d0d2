# Pacing that follows the load

## Problem

Four fixed pauses followed each other on the path of an append: the producer's, the follower frames', the group commit's and the response's. They held 8 synchronous Kafka producers to 3,535 records/s
on idle brokers. Yet no pause limited the wakeups: a loop woke for each packet, so a small broker used all spare CPU on tiny frames, and half of the CPU of `teams` at 60,000 records/s was spent per frame.

## Design

[The architecture](../docs/internals/timing.md#pacing) has the rules. The reasons:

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

The round of 12 was chosen for its CPU time, and [later limited to 1.5 ms](#the-limit-of-the-round). It **costs 2.4 ms of acknowledgement latency, and misses half of 0.3's end-to-end p50,** which the round of 8 with faster pushes meets for a sixth more loop time.

Gathering a team from three leaders to one, by itself, lowered the loop's share from 45 to 41% and the end-to-end p50 from 24 to 17 ms, in two clusters that shared a saturated disk.
Only almost equal parts count, so that a stray range beside a run's two leaders moves nothing.

### Closed loops

`dev/producer-benchmark`, with three brokers on 4 cores. Each cell is records/s; p50 in ms.

| Load | Idle AMD host, 0.3 | New | Busy Intel host, 0.3 | New |
|---|---|---|---|---|
| `sync:1` | 907; 1.07 | 1,066; 0.90 | 686; 1.06 | 1,259; 0.64 |
| `sync:8`, two rounds | 3,402 and 3,512; 2.1 | 4,655 and 4,728; 1.6 | 2,695 and 2,917; 2.3 | 6,462 and 11,422; 1.05 and 0.60 |
| `shared:8` | 4,783; 1.48 | **3,723**; 1.96 | 4,199; 1.38 | 4,141; 1.74 |
| `bulk:1` | not run | not run | 158,000 | 315,000 |

The targets of 0.45 ms and 15,500 records/s are not reached. The policy gives synchronous producers no pause; what remains was not profiled. **Threads that share a producer lose up to a fifth:** their requests overlap, so they count as an open loop.
[A later bound](#few-unanswered-batches) removed that loss.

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

## Later changes

These runs are from the Intel host at load averages of 70 to 160, with three brokers on 4 cores that other processes also used. Only large differences mean anything.

### The limit of the round

On an idle host, `teams` at 60,000 records/s had an acknowledgement p50 of 14 to 23 ms and a p99 of 25 to 44, against 6 and 10 to 14 in 0.3. The launcher gives three brokers on 4 cores
one core each, and so a frame interval of 2 ms. Their rounds reached 8 ms with CPU time to spare, and the native producer then paused for most of the longer round trip.

A round now exceeds 1.5 ms only while the loop waits for a CPU, and the producer's pause is halved. **The two were not measured separately, and the thresholds of that wait are not tuned.**
Each cell is µs per record; acknowledgement p50; p99 in ms, over 6 to 8 s after 14 s of warm-up.

| Build | 30,000 records/s, load 70 to 80 | 60,000, two runs at load 107 to 160 |
|---|---|---|
| 0.3 | 50; 5.4; 13 | 31; 6.3; 32 and 28; 9.0; 43 |
| Rounds of up to 8 ms | 51; 21.5; 43 | |
| Up to 3 ms without contention | | 32; 20; 92 and 30; 14; 46 |
| **Up to 1.5 ms without contention** | 47; 4.7; 13 | **33; 54; 226** and 31; 6.8; 30 |

These runs show **no CPU gain over 0.3**, and on a crowded host the latency can be far worse than 0.3's. In every slow run the teams were still gathering: the Raft journals took 1.4 to 3.7 µs per record,
and the compilers two to four times 0.3's share. That probably raises the contention, which lengthens the rounds, which lowers the budget of moves. Small brokers were not measured again.

### Few unanswered batches

Every pause of an append is scaled by the sum of the connections' peak counts of unanswered batches in 100 ms, from 0 at 8 to 1 at 40. One run each, in records/s, with two cores per JVM:

| Load | 0.3 | Before | With the bound |
|---|---|---|---|
| `shared:8` | 3,395 and 3,728 | 2,499 and 2,813 | 4,555 and 4,286 |
| `shared:32` | 9,606 and 14,730 | 9,708 and 12,592 | 15,296 and 15,257 |

Brokers of one core kept their batching at 1,700 records/s each: 0.082 commits per record, against 0.080 and 0.082. Many applications that each have a few such threads still count as an open loop.
The loop's current count of uncommitted batches was rejected on paper. It is about 5 on a small broker without rounds, so the rounds would never start.

### Zeros ahead of the log

The brokers' CPU time for one synchronous producer is 42% system calls, and 35% is in the log writers; no Java method has more than 3% by itself. The profile showed an inode write in the commits:
a store recycles no file until it has filled and sorted one, so each commit extended the file. It now writes 256 KiB of zeros ahead of frames of up to 16 KiB, which at most doubles the bytes of a new file.

| Three pairs of clusters, each pair at the same time on the same cores | Extending | Zeros ahead |
|---|---|---|
| `sync:1`, p50 of the last round in ms | 1.57, 1.54, 1.29 | 1.23, 1.29, 1.15 |
| Commits within 0.5 ms, in the first two pairs | 16 and 18% | 36 and 37% |
| A bare synced write of 4 KiB, p50 in ms, two runs | 0.18, 0.30 | 0.09, 0.10 |

Three earlier alternating runs, at loads above 130, had the opposite sign: 354 to 585 records/s against 535 to 660. Without zeros and in a quieter minute, the p50 was 0.47 to 0.57 ms, so the host decides more than either build.
The simulator's files are too small for zeros. 60 seeds passed with a temporary patch that applied them to all sizes.

### Review

| Checked | Result |
|---|---|
| `PacedIoHandler`, by reading | No lost wakeup: a task either precedes `canBlock` or finds the parked thread. Timers bound the park. |
| TLS on brokers of one core at 9,000 records/s, with a SIGTERM | No failed append and no violation in 917,781 reads |
| The third leaders in `LocalityTest` | 00fef4fd had removed them. Seeds 1 to 32 have the same one extra leader, and the same three cases of late rolls, with and without the rule for three equal parts. |
| The log writer in `teams` | No regression with two cores per JVM: 2.9 and 1.2 µs per record at 60,000 and 200,000 records/s, against 3.8 and 1.4, at equal commit counts. Rounds of 1.5 ms have since raised that count by 40%. `bin/storage-benchmark` has no senders, so its commits are not paced, and cost 1.2 µs per batch. |
| A cold start at 300,000 records/s, mean rate of 12 s | **Probably worse than 0.3:** 195,000, 168,000 and 136,000 against 124,000, 273,000 and 207,000. Side by side on the same cores, 0.3 led in both runs, with and without the gathering of three leaders. The cause is not traced. |
| One lookup of a committed batch for all subscribers | Not built. The lookups and their clock reads are about 2% of the samples at 60,000 records/s. |

Not checked: librdkafka and real moves under the leader hints, and the latency of a synchronous sender beside open loops, which waits for their rounds by design.

## Wrong guesses

- **That the old pauses could keep their length behind the round.** With a round of 16 and the commit and frame pauses of 0.3, the acknowledgement p50 rose from 3.5 to 9.5 ms. A commit that misses a poll costs a whole round.
- **That a descriptor per loop for the scheduler's statistics is free.** A generator has thousands of client loops. The file is now opened at its first use, which a client never has.
