# The failover stall, and the cost of rolls

## Problem

With `main` at 230,000 records/s on 6 brokers of 2 cores, killing a rack stalled its ranges for 1.0 s, and the other ranges for 0.6 s. The
targets are 0.5 s and 0.1 s. On the host used here, which ran other work on 10 of its 32 virtual cores, the same code took 1.7 s and 0.9 s.

## Method

A temporary build recorded the time of each close, fence, proposal, election and opening, and the longest wait by send time. A script read each
thread's run time and run-queue delay every 50 ms. Rows are **single runs** unless they give a range. Equal runs differed by up to 30%,
and the append path also became faster during this work, so only large differences count.

## Timeline and floor

| Part | Before | Floor |
|---|---|---|
| Signal to closed sockets; the kernel frees the process's memory first | 50 to 150 ms | the same |
| Shard elections, in parallel with the fences | 50 to 100 ms | 3 round trips and 2 synced writes: 10 ms |
| 600 recoveries and 1,800 subscriptions per survivor | 850 ms | about 20 ms of optimized code, or 60 ms beside the other traffic (estimate) |
| Backlog | 700 ms | about 50 ms (estimate) |

The floor is thus near 0.2 s. Round trips and the disk were not the limit. The data loop waited for a core 30 to 40% of the time, because the compilers
used most of one. One loop iteration took 50 to 150 ms, and an append needs about five: that was the stall of the ranges that kept their leader.
Hot ranges waited twice as long, because a producer's five batches in flight are sent within 5 ms.

## Changes

| Version | Leader lost, ms | Leader kept, ms |
|---|---|---|
| Start | 1,736 | 856 |
| No traps for untaken branches (5 deoptimized methods instead of about 70); compilers at nice 15 | 984 | 599 |
| No nice. Clients ask the follower that recovers (1); producer state converted once (2); late seal notices awaited (3) | 871 | 596 |
| That, with an ahead-of-time cache trained on a failover (not kept) | 703 | 493 |
| That, without the cache, with the compilers in `SCHED_IDLE` (not kept) | 567; 1,167 with a profiler | 351; 780 |
| Instead, 8 times higher thresholds for the optimizing compiler; groups of 16 recoveries, in order of the waiting appends | 1,040 | 283 |
| Groups of 48 in shard order; snapshots without message objects (4); with a profiler | 838 | 515 |
| Warm-up at start; no reconnection to a refusing peer (5); faster append path and lower thread priorities from other work | 497; 488 | 348; 272 |
| A larger warm-up, groups of 24 | 372 | 122 |
| Groups of 32, thresholds 4 times the default | 423; 420 | 243; 202 |
| The same without the warm-up | 537 | 249 |
| With the warm-up, whose methods stay in the compile queue for 60 s instead of 2 s | 330 | 114 |

What the numbered changes did alone:

1. Appends refused with a redirect fell from over 24,000 to under 4,000 per failover.
2. A recovery built or parsed a snapshot five times, and now does so twice.
3. A successor often opened on the other follower before the seal notice arrived there. That caused 1,500 shard reads, and now none.
4. Encoding was 8% of the data loop's samples during the failover, and is now below 2%.
5. Each group of fences opened a socket to the killed leader: 4% of the samples.

The JVM changes were also run alternately, six times each, on two 8-core virtual machines with 3 brokers at 100,000 records/s:

| Options | Leader lost, ms | Leader kept, ms |
|---|---|---|
| None | 439 (335 to 566) | 200 (97 to 270) |
| No traps, higher thresholds | 351 (316 to 431) | 186 (112 to 241) |
| Higher thresholds, warm-up | 382 (246 to 575) | 176 (113 to 288) |
| All three (chosen) | 312 (244 to 417) | 151 (103 to 173) |

**Costs.** With all three, brokers used 19.2 µs per record at 450,000/s, against 19.9 without. At 100,000/s they used about 10% more CPU 12 s after
their start, because per-frame code is optimized later, so the thresholds were halved. The warm-up takes 2.2 to 3.5 s, part of which a start spent on
class loading anyway. On a starved host it took 17 s, so it now ends after 6 s. In return, the longest wait of a cold start at full load fell from 1.8 to 1.1 s.
With one core per broker it gained little (563 to 545 ms on 12 brokers, 653 to 689 ms on 24), so it is off there.

With a silent rack, ranges that it had not led stalled for 0.8 s in two runs. The balancer moved about 10 hot ranges per second, apparently also to
brokers whose silence was not yet detected. A handover now starts only after its target has answered a ping. Three later runs had no such stall, though one reached 440 ms for an unknown reason.

## Results

Medians and ranges of three runs, or single runs. No run had a failed append or a violation. The first two rows used
`bench --workload main --brokers 6 --cores-per-broker 2 --rate 230000 --warmup 15s --duration 10s -w topic.config.retention.ms=60000 -w topic.config.segment.ms=3600000`
with `--rack-fault kill` or `stop`.

| Fault | Brokers, records/s | Leader lost, ms | Leader kept, ms |
|---|---|---|---|
| Rack killed | 6 of 2 cores, 230,000 | 316 (315 to 366) | 163 (142 to 176) |
| Rack silent | the same | 847 (839 to 884) | 206 (188 to 440) |
| One broker killed | 6 of 2 cores, 400,000 | 228 | 186 |
| Rack killed; silent | 12 of 1 core, 150,000 | 563; 971 | 290; 214 |
| Rack killed | 24 and the generator on 22 cores, 50,000 | 653 | 297 |
| Rack killed; silent | 48 small ones and the generator on 22 cores, 10,000 | 999; 1,192 | 678; 940 |
| Rack killed; silent | 24 small ones on 8 cores, 3,000 | 1,451; 1,069 | 589; 230 |
| Rack killed; silent | 48 small ones on 8 cores, overloaded before the fault, 3,000 | 2,511; 2,473 | 1,894; 2,347 |
| Kafka clients, killed | 3 of 2 cores, 5,000 | 823 (718 to 1,047) | 637 (484 to 653) |
| Kafka clients with `request.timeout.ms=2000`, silent | the same | 2,631 (2,496 to 2,729) | 483 (422 to 618) |
| SIGTERM | 3 of 2 cores, 60,000 | 115 (108 to 145) | 81 (74 to 98) |
| Five pauses of 300 ms | the same | 365 (346 to 382) | 31 (19 to 38) |

The 100 ms target for ranges that keep their leader is missed. From 12 brokers on, so is the 0.5 s target. Those brokers have one core and one thread for Raft
and data, so each message of an election waits for a long loop iteration: on 24 brokers, the last election ended after 480 ms. At low rates, the last
column includes first appends to idle ranges, which wait for their shard. Without a fault, such appends took a median of 10 ms, against 4 ms on an open segment.

## Wrong guesses

- **That trap limits of 0 are harmful.** An [earlier run](jvm-tuning.md) suggested it, on another host and with another collector.
- **That an ahead-of-time cache makes the code warm.** It removed most class loading, but methods were still compiled during the failover: 386 ms even at 20,000 records/s.
- **That running code makes it compiled.** The first warm-up left most recovery methods interpreted. The JVM raises its thresholds with the length of the compile queue,
  which held 1,000 methods, and drops queued methods that are no longer called. Two options turn both off.
- **That the order of waiting appends matters.** Most ranges have one before the first recovery ends. That order scattered each group over
  all shards, so the control loop spent 40% of a core on small Raft commits. There are now two classes, urgent and quiet, each in shard order.
- **Campaigning when the connection to a shard leader closes,** without waiting for a refused one (`ab20bb5`, removed in `e37e119`). A reset of its connections then deposed a healthy leader.
- **A core reserved for the data loop** removed its run-queue delay, and left p99 with rolls unchanged (19.1 against 19.5 ms).

`SCHED_IDLE` was rejected because on a busy host a compiler thread could starve, also while a safepoint waits for it.

## Rolls

`main` rolls 1,200 segments per second. Their cost was Raft rounds, not rolls: each had its own read, its own commit, a read after retention, and in 30% of the
cases a read and a commit by a third replica that had not acknowledged the last batch at the seal.

| Change | Effect at 450,000 records/s |
|---|---|
| Rolls start in shard order, 16 per tick | The control loop uses 25% of a core while 1,800 rolls/s run; p99 37 ms, p99.9 51 ms |
| The leader reports a replica that completes during the proposal | Replicas reconcile after 1% of the rolls instead of 30% |
| Retention notices carry the start offset | No more bursts of 1,500 reads, which delayed appends by 70 ms |
| 64 rolls every 4 ticks; measured with the previous two | Control loop 9%; p99 19.5 ms, p99.9 32 ms |

The first row ran with a profiler, and storage and Raft also changed before the last, so only part of the gain in p99 is due to these changes.
Rolls still show: p99 is 17 to 24 ms in seconds with rolls, and 14 to 18 ms in the others. A successor recorded ahead of time was not built, because
the appends that queue behind a roll are an estimated 0.3% of all.

## A slow disk

A follower that makes slow progress throttles its leaders, so one degraded disk limited the whole cluster. A latency limit cannot tell that from saturation.
A leader, however, sees three disks store the same batch. If its own keeps finishing at least 200 ms after both others, for 2 s in all, the broker sheds
its load as one without CPU time does. With one of 6 brokers slowed to 5 MB/s at 40,000 records/s, p99 over 40 s was 4,653 ms without this and 37 ms with it;
the longest waits were 6.8 s and 0.23 s. A broker that leads no written range does not notice its slow disk.
