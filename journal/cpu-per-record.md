# Where a broker's CPU time goes, and what lowered it

The targets are half of 0.3's CPU time per record on `teams`, and for small nodes 13% of a core at 1,700 records/s, 0.75 ms for a lone record, and a p99 of 50 ms with 100 of them on 32 cores.
[The first comparisons](cost-of-0.4.md#small-nodes) have the alternating runs against 0.3.

## Method

The figures here are from 4 cores of a 32-core EPYC virtual machine whose other cores had a load average of 40 to 100. It has no hardware counters. CPU times come from `schedstat`, and shares from async-profiler with kernel frames.
Two clusters side by side differed by a third without any change, so two other comparisons were used:

- **Mixed cluster:** 12 small nodes with uniform traffic, of which three or four run each variant. The loops of one variant differ by 2 to 10%.
- **Switched:** a temporary patch changes the variant between the phases of one run, or between consecutive frames.

## The profile

Percent of a broker's CPU time, before the changes. The small nodes' 1,700 column still contains some opening of segments.

| Stage | Small, 25 records/s | Small, 1,700 | `teams`, 60,000 in all | `teams`, 200,000 |
|---|---|---|---|---|
| Sends, with the kernel | 10 | 12 | 15 | 15 |
| Receives, polls, Netty's buffers and framing | 21 | 17 | 15 | 6 |
| Leader append | 3 | 7 | 8 | 16 |
| Follower append | 3 | 5 | 7 | 15 |
| Commits, replies and pushes | 3 | 7 | 8 | 16 |
| The loop's part of a group commit | 7 | 4 | 5 | 2 |
| Log writer; of which `pwrite` | 20; 10 | 12; 6 | 16; 8 | 9; 2 |
| Sorting and maintenance | 2 | 3 | 15 | 14 |
| Gossip, Raft, balancing and ticks | 17 | 18 | 2 | 2 |
| Compilers; GC | 2.5; 0.6 | 2.4; 1.5 | 4; 0.4 | 3; 0.4 |
| **Share of a core; time per record** | 7.6%; 2.2 ms above idle | 28%; 170 µs | 75%; 37 µs | 87%; 13 µs |
| The model's or the calculated minimum per record | 0.27 ms | | 13.4 µs | 4.3 µs at 300,000 |

The rest is the loop itself and stacks that the profiler could not walk. The minimums are from an idle Xeon host.

**A small node pays per wakeup.** An idle one uses 2.2% of a core in 70 wakeups of 300 µs. A lone record adds 8 wakeups of the loops, at 190 µs each, and three commits, at 200 µs in the log writers. A third of that is the kernel, which
by itself exceeds the target of 0.75 ms. In the rest, no Java method has 1% of the samples; the itable and vtable stubs have 5%, and the interpreter 5%. That is the profile of cold caches.
By count, the record also takes 9 frames and about 6 pure TCP acknowledgements.

**`teams` at 60,000 pays half per round.** A broker has 640 polls, 690 commits, 5,600 sends and 6,500 receives per second. Each round answers all 8 producers.
Per batch at 150,000 records/s, the leader's append takes 2.5 to 3.3 µs, a follower's 1.15, each of two acknowledgements 1.1, the log's copy 0.12 and sorting's copy 0.55.

## Kept

| Change | Gain by itself | Cost |
|---|---|---|
| Huge pages for small nodes, without Netty's accessibility checks | The pages save 6% at 500 records/s and 8% at 25 (mixed). The checks were not measured alone. Together with the compilation at the start, they save 10 to 16% at 0, 25 and 1,000 records/s. | 1 MB. Huge pages for `malloc` added 5 to 10 MB for no gain, and were taken back. |
| A round limit of 3.5 ms per broker and core, up to 10 ms | At 1,700 records/s, 23.3 and 24.1% of a core fell to 20.5 to 21.7% with a limit of 8 ms, and to 17.5% with 12 ms and slower pushes. The p99 fell from 55 and 77 ms to 37 to 50 (switched). | On a crowded host the p50 stays at 20 to 25 ms. An idle host was not measured. |
| Pauses of pushes of up to six rounds | At 500 records/s, 1,390 sends per second fell to 950, and 17.1% of a core to 14.7% (switched, with twice the pause) | 1 ms in the end-to-end p99 |
| Rounds at any concurrency on a contended shared core | At 250 records/s, 23.3% fell to 16.5% with thresholds of 0.15 and 0.45, and to 15.1% with the chosen ones. Without any threshold it is 13.1 and 14.8% (switched). | The p50 rises from 7 to 12 to 18 ms, and at 25 records/s from 4 to as much as 10 ms, where no gain is shown |
| Compiling the training's methods at the start | 30% of the CPU time of the first 8 s of load, in which the compiler had 31% of the samples (mixed). The stall of a killed rack is unchanged, at 487 and 586 ms against 508 and 553, in two alternating runs. | About 1 s of CPU at the start, and a 25th thread |
| Prefetching a frame's replicas on followers | 18 to 24% of a replication frame in six intervals (switched per frame), which is 2 to 4% of all CPU time | A second pass over the entry headers |

The old rounds grew only with the wait for a CPU, so a crowded host settled where its run queue was long. Longer rounds therefore lower the p99 there.

The prefetch had gained 5 to 12% of that stage on the Xeon host, and [was rejected](replication-link.md#cpu-per-record). This version loads one level of objects per loop.

## Rejected

| Attempt | Result |
|---|---|
| C2 for small nodes, from the cache's usual training | The loop gains 2%, and the compiler adds 2 s and 15 MB. |
| C2 from 8 s more training with low thresholds: b8fea0bb, removed in caf9cdfe | **The loop gains 20 to 27% at every rate.** But C2 takes 2 to 4 s during the cold start, in which these brokers collapse, and 10 to 20 MB. It repays that after about two minutes at light load. Untrained failure paths would run as slower profiled code. It is the next step if the memory target is dropped. |
| Fewer lambdas, slices and wrappers per wakeup: 27e760c0, removed in 2d297680 | Those sites had 3% of the samples, and nothing changed (mixed). The misses moved to the next access. |
| Netty's pooled allocator; no recycler; its thread-local magazines | 0 to 2%; nothing; about 5% with lower compile thresholds, for 20 MB |
| More inlining in C1 | 2 to 8%, within the spread, for 5 MB |
| One fixed core per broker; `SCHED_BATCH` | Nothing at 1,000 records/s. At 25, 11% and 3%, with a spread of 10%. |
| Timers that wait for the end of the round | 5% less at 1,700 records/s, and 7% more at 500 |
| Prefetching the batches that sorting copies: 91ad72a3, removed in cdb8f294 | At most 10% of that copy, and the log's copy takes half as long again. Loading every line gains nothing, so the limit is not the latency of a miss. The cache is in huge pages. |
| Prefetching ranges and subscriptions before commits | -2 to 12% of that stage |

## What stands in the way

Half of 0.3's CPU time at 60,000 records/s needs a third less than today. The per-batch stages of the loop are 23%, so super-batches and flat range state cannot reach it even if they cost nothing. **They are not built.**
The log's copy, which a super-batch would save, is 1 to 3%. The rounds' 50% and sorting's 15% are kernel time, hand-offs and memory bandwidth, and the only lever found for the first is a longer round.

A later profile at 60,000 records/s, with 29 µs per record, found no other lever. Sends and receives had 18%, waiting and waking 7%, the log's `pwrite` 6.5%, and the control loop 5.5%.
The only Java method above 2% was the first access to each batch that sorting copies, with 4%, whose prefetch has failed twice. Answering producers every second round would save at most 7% by calculation, for 0.75 ms more in each latency, and was not built.

## Wrong guesses

- That a lightly loaded broker is cheap. One at 250 records/s used as much CPU time as one at 1,700, because the bound on unanswered batches turned its rounds off. The first change of the rounds missed that, since it was measured only at 1,700.
- That the samples in allocation sites were their cost. With cold caches, a sample marks the first access to a line.
- That replaying the training serves only the optimizing compiler.
