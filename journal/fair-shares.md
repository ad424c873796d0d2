# Fair shares of appends and state memory, and caps

## Problem

With default settings, a team that saturated the brokers raised another's p50 from 2 ms to between 48 ms and 1.9 s. One with 115,000 written ranges made all first appends of the others fail.

## Where a light append waited

`dev/check-fairness` on an idle 32-core host, three brokers of two cores, one run of 8abc30f3. The waits follow from Little's law: the leaders' uncommitted bytes over the committed rate, and
one over a broker's commits per second. The last column is the remainder, not a trace.

| Flood | Light p50; p99 | Committed, MB/s | Uncommitted, MB | In links and logs | Of which one commit interval | In the socket |
|---|---|---|---|---|---|---|
| None | 2.2; 7 ms | | | | | |
| Large batches | 48; 326 ms | 515 | 15 | 29 ms | 3 ms | 19 ms |
| Tiny batches | 113; 266 ms | 125 | 7 | 57 ms | 9 ms | 56 ms |
| 300 connections | 1,868; 2,851 ms | 206 | 35 | 168 ms | 17 ms | 1,700 ms |
| 12,000 ranges | 91; 248 ms | 230 | 14 | 59 ms | 7 ms | 31 ms |

The links and logs held 8 MiB per leader before anyone paused. Then the light connection paused too, and resumed together with all of the flood's connections, each of which delivered another frame.

## Options

| Option | Outcome |
|---|---|
| Priorities in links and logs | Not built. Both are ordered streams, and recovery relies on that. It would not help against a flood of CPU work. |
| A lower `replication.buffer.bytes` | Not built. No fixed size fits both slow and fast disks, and it would cost a lone tenant its large commits. |
| A rate for each tenant | Not built. It needs the capacity, and keeps sending during a stall. |
| A window for each tenant, sized by delay | Chosen. The queue moves into the flood's own sockets, and no batch is held, so order and sequences are untouched. |

## What failed on the way

These are simulated p99s, on disks of 50 MB/s, against a bound of 25 ms.

| Guess | What happened | Change |
|---|---|---|
| A leader sees the congestion that it causes | Two replicas commit, so one leader overloaded a follower without any effect on itself: 154 ms | Acknowledgements carry the follower's congestion, and pacing stops while senders wait: 27 ms |
| A frame is a small unit | 96 KiB of tiny batches is 14 ms of simulated CPU | The rest of a native frame waits. Alone, with a smaller window, 144 became 121 ms. |
| Appends are the only queue | A commit waited 10 ms behind each write of the cleaner: 63 ms | Its writes shrink to 128 KiB while they are much slower than commits: 25 ms. Shrinking them whenever they were slow failed `SortingTest`. |
| A target of 8 ms, or 1.75 times the base | 25 and 27 ms in the last two cases | 7 ms, or 1.5 times: 17 and 22 ms |
| Any second tenant justifies limits (f6c2c7e9) | On real brokers, three equal teams were throttled in their warm-up: a p50 of 400 to 790 ms, against 15 to 19 | Only a light tenant does (1cffac97). |
| The lowest latency of any interval is the base (f6c2c7e9) | Noise made it too low. Floods kept 21 to 75% of their rate with large batches, and 27 to 52% with tiny ones. | Only probes measure it (1cffac97). |

The last two changes were not measured on an idle host. The [review](#review) replaced the rule for light tenants.

## Results

| Flood | Light p99 of f6c2c7e9, three runs on the idle host |
|---|---|
| Large batches | 32; 20; 31 ms |
| Tiny batches | 30; 91; 117 ms |
| 300 connections | 301; 101; 90 ms |
| 12,000 ranges | 22; 23; 25 ms |

The p50 was 6.3 to 7.5 ms in all of them, which is the target. The tails are not traced. Candidates are stalls of the shared disk, and the second that a loop needs to start limiting when load balancing
gives it the flood's ranges. [The manual](../docs/operating/fair-shares.md#measurements) has the figures of the present design.

`teams` with one prefix per team, in alternating runs without and with f6c2c7e9, used 1.99, 1.88 and 2.09 against 2.08, 2.09 and 1.93 cores at 60,000 records/s, and 3.20, 3.40 and 3.59 against 3.68, 3.72 and 3.09 at
240,000. The means differ by 2 and 3%, and the runs by more than that.

## State memory

A fixed share per prefix would refuse a lone tenant while there is room. Small prefixes therefore borrow a sixteenth beyond the limit, and the idle ranges of large ones are sealed to repay it.
Producers cannot be evicted early without losing deduplication, so their reserve is repaid only by expiry.

## Caps

| Option | Outcome |
|---|---|
| Each shard enforces its fraction of the cap | A cap of 10 topics means nothing on 16 shards. |
| The periodic measurement of storage quotas | Thousands of creations fit between two measurements. |
| One shard owns the count | Its outage would stop creations in the others. |
| A leader claims its growth, then reads all shards' counts and claims | Chosen. Exactly 100 of 400 concurrent creations passed a cap of 100. A round costs one read per shard, and only capped prefixes pay. |

The refusal travels in the command, so that the request history records it and a delayed attempt cannot succeed later. Each count names the width of its hash interval, and a sum that does not
cover all hashes is repeated, which makes it safe during a split.

## Review

No idle host was available. The real runs below are single ones on a 32-core host with a load average of 20 to 100, so they show when limits start, and are no comparison of speed.
They run `teams` with `--topic-prefix t`; the default prefix makes all teams one tenant. A rack is killed halfway, unless the run saturates.

| Finding | Evidence | Change | Outcome |
|---|---|---|---|
| A rate under 6 MB/s per loop counted as light, which on a slow broker is everybody | The test that was expected to fail | Leaders report their 16 busiest tenants, and a broker compares the sums (1ca6431a). The last latency decides on congestion, not the highest of a tick. | That test passes. |
| Limits began at 20 ms and aimed at 7 ms, so a load between them never drained its backlog | Six equal teams, and three skewed ones, at 60,000 records/s: p50 rose from 12 ms to 1.1 to 1.9 s, until the end of the run | The target is at least twice the usual latency (8e3ac178). | The six teams were limited for 5 s and recovered, with a p50 of at most 42 ms per second. Simulated p50 2 s after an overload: 89 ms, now under 32. |
| A small part of an equal team looks light | Six equal teams at 90,000 records/s were limited again | The busiest tenant must exceed all others together (7fe7db0e). | No limits in any run of 3 or 6 equal teams: cold, warm, saturated or with a kill, at a p50 of up to 1.2 s. |
| `quota cap` applied `--topics` although `--ranges` was invalid | By hand | One request changes both. | |

A target that grows with the window, so that a doubling is kept if it adds a quarter of throughput, failed: a leader whose first probe was disturbed took a long queue, and the simulated light p99 was 43 and
52 ms. It is the commit "Try a latency target that grows with the window", and 8e3ac178 removes it.

The usual latency has a cost. A flood that ramps up below 20 ms raises it, and the light p50 beside tiny batches or many connections is now 17 to 43 ms. It was 4 to 8 ms before, on other loads of the host.

| Build, load average | Large: light p50; p99, flood's rate | Tiny | 300 connections |
|---|---|---|---|
| No limits, 18 to 49 | 59; 399 ms, 100% | 111; 332 ms, 100% | 557; 1,229 ms, 100% |
| 8e3ac178, 24 to 27 | 6; 16 ms, 104% | 30; 127 ms, 41% | 17; 77 ms, 96% |
| With a slower usual latency, 41 to 70 | 7; 19 ms, 44% | 25; 59 ms, 31% | 20; 295 ms, 80% |
| 7fe7db0e, 68 to 103 | 11; 532 ms, 32% | 23; 113 ms, 47% | 43; 422 ms, 35% |

`dev/check-fairness` now prints the light p99 of each second, and the commits that took over 16 ms. Beside tiny batches and many connections, 49 to 494 commits did, against 3 to 10 without a flood, and nearly
every second missed the bound. Beside large batches, 1 to 9 did, and the p99 of 532 ms came from three seconds. That points to the commits, but no request was traced.

Still open: three skewed teams at 180,000 records/s on an overloaded host were limited from their first second, had no usual latency, and got 85,000 records/s. That run has no control without limits.

Order was checked by reading: a pause stops the delivery of frames at once, and held entries precede the next frame. Simulated Kafka floods now check their offsets, also through a gateway. Transactions under
limits, and shares by principal on real brokers, were not run.

## A dominant team on an idle host

`teams` with `teams.skewed=true` at 180,000 records/s, on six cold brokers of two cores, on 35dcc4f8. The three columns alternated three times, and each had the full rate.

| | With limits | `replication.fair.shares=false` | 0.3 |
|---|---|---|---|
| The first 14 s: p50, ms | 778; 770; 12 | 11; 9; 9 | 10; 9; 7 |
| p99, ms | 2,769; 2,458; 856 | 881; 541; 471 | 561; 475; 358 |
| The next 10 s: p50, ms | 6.9; 6.1; 6.9 | 7.5; 5.8; 7.1 | 5.4; 6.6; 5.6 |
| p99, ms | 33; 12; 49 | 49; 11; 48 | 13; 37; 39 |
| Broker cores | 4.7; 5.0; 4.2 | 4.7; 4.6; 4.2 | 6.1; 5.5; 5.4 |

The limits slowed the cold start in two runs, and had ended before the next phase in all. The default stays on. The CPU cost of at most 3% is within the spread of these runs, so they do not show it.

## A target from the fixed latency

The section above leaves a dominant team harmed for nobody's gain. Fixed windows, alternating every 2 s within one run on brokers of one core and a loaded host, showed that the throughput has no knee:

| Window, KiB | Tiny records: light p50, ms | Flood, 1,000 records/s | Large records: light p99, ms | Flood, records/s |
|---|---|---|---|---|
| 96 | 5; 4; 3 | 123; 167; 202 | 11; 17; 9 | 1,521; 1,679; 2,169 |
| 256 | 7; 4; 5 | 174; 273; 284 | 19; 76; 21 | 2,932; 2,381; 3,062 |
| 768 | 13; 9; 11 | 378; 435; 464 | 81; 78; 49 | 3,445; 3,901; 4,803 |
| 8,192 | 29; 23; 19 | 850; 983; 906 | Not comparable | |

With a fixed latency `a` and a latency `L`, a window reaches `1 - a / L` of the capacity. The old target, 1.5 times the latency at a quarter of the window, gives 44% in that model. The measured values were 31 to 47%.

Priorities in links and logs were considered again, and not built. A light append would still wait for the current commit and the current iteration of three loops, and the flood's efficiency comes from their size.
A quantum of work per iteration has the same trade-off as the window, and does not bound the queue of a disk.

| Step | Evidence | Outcome |
|---|---|---|
| The target is `6 a`, with `a` from the loop's own rate in and outside a probe | Simulated | Failed, as the growing target had. One leader took the others' bandwidth, saw its rate rise, and raised its target to 37 ms: light p99 32 ms. |
| The rate is the whole broker's, and its peak precedes the limits (3612a84c) | With syncs of up to 4, 20 and 60 ms, a simulated flood kept 71, 48 and 44% | 68, 84 and 79%. The usual latency is removed. |
| The capacity is 3/4 of the peak instead of 2/3 | 79, 87 and 81% | Rejected: light p99 29 to 39 ms beside many ranges |
| No shrinking below that capacity (3612a84c) | Simulated syncs that slow from 8 to 30 ms: 52 MB in the next 3 s | 64 MB. It costs up to 4 s of protection when a disk really slows down. |
| Probes take at most a sixteenth of the time (3612a84c) | Three intervals at a latency of 200 ms filled most of each period | By calculation and a unit test only |
| Any tenant under a sixteenth of the busiest starts the limits (3612a84c) | Three equal floods, simulated: light p99 572 ms | 22 ms. But 100 tenants with Zipf rates on cold brokers had a p99 of 766 and 243 ms, against 59 and 94 without limits. |
| Several floods must send nine tenths of all (4804286d) | That run | Zipf rates are not limited, in a unit test. |
| The window grows with the ratio of the latencies, not its root (4804286d) | 70, 83 and 80% against 68, 84 and 79% | No gain; removed in 506f3933 |
| Leaders average their targets (506f3933) | A log of windows: after one interval of 2 ms, a leader had a target of 7 ms beside two of 45, and the smallest window for 4 s | See below. |

Three skewed teams at 70,000 records/s for 20 s, on three cold brokers that shared four cores of a host with a load average of 50 to 130. The first three rows alternated irregularly, and the last ran after them.

| Build | Highest p50 of a second, ms | p99, ms |
|---|---|---|
| No limits | 79; 142; 125 | 138; 200; 194 |
| bc277bb8 | 2,081; 2,359; 1,974 | 2,490; 2,933; 3,998 |
| 4804286d | 136; 1,073; 276; 122; 136 | 203; 3,228; 2,130; 643; 963 |
| 506f3933 | 88; 163; 146; 118 | 166; 332; 440; 594 |

## What the slowest light appends wait for

A temporary patch of 4804286d logged each write and loop iteration over 5 ms, each safepoint, and each light append that spent over 20 ms in its leader. Such an append counts for the event on any broker
that overlapped most of it, if that was at least 40%, and otherwise for the queue. The sums are of three runs of 8 s on an idle host, of which every fifth append was classified.

| Flood | Limits | Queue | A write | A loop iteration | Collector |
|---|---|---|---|---|---|
| Large records | Off | 10,125 | 925 | 220 | 5 |
| | On | 1,725 | 7,365 | 55 | 5 |
| Tiny records | Off | 5,640 | 1,945 | 8,945 | 0 |
| | On | 100 | 25 | 955 | 15 |
| 300 producers | Off | 1,750 | 205 | 95 | 0 |
| | On | 235 | 9,600 | 65 | 0 |

Without limits, the 300 producers' light appends waited mostly in the socket, which this does not count. The collector was a wrong guess, although its pauses reached 28 ms. With limits, the slow writes
took 9 to 25 ms in the median, on one disk that all three brokers saturated. Windows stayed at megabytes for seconds while the target was 7 ms, probably because the disk's first burst had set the peak rate.

The model overestimates a flood of tiny batches, which kept 41 to 56% at a target of about 10 ms. Its work per batch probably falls with the size of a commit, which was 150 to 180 KB against 1 to 3 MB without limits.

That build had a light p99 of 116, 77 and 395 ms beside large records, 103, 35 and 130 beside tiny ones, and 58, 91 and 144 beside 300 producers, of whose appends 295, 4,022 and 7,304 timed out.
Whether averaged targets end those timeouts is not measured. One pair of runs with them, beside tiny records on brokers of one core and a host with a load average of 60, had a light p50 of 8 against 48 ms
without limits, a p99 of 166 against 160 ms, and 59% of the flood's rate.
