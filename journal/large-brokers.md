# What limits a large broker

## Problem

A broker has one data loop per four cores, and a second loop had added 30% per record. The target is that 16 cores carry 3.5 times the load of 4. **That is not shown.**
No broker with several loops had been saturated before, so the two planned designs, shared connections and movable ranges, rested on calculation.

## Method

`dev/saturation-benchmark` runs three brokers on an idle 32-vCPU AMD EPYC machine, with `teams` for 3 teams, a warm-up of 12 s and 5 s of saturation. Each broker stores every record.
The data is on tmpfs, because the one disk takes at most 2.3 GB/s, or 640,000 records/s that are written six times. Three brokers of 16 cores do not fit that machine, so they are
only sized for 16 and share it with the generator.

## At saturation

Cores per broker, one run per row.

| Broker | Thousand records/s | Loops: user; system; run queue | Busiest loop | Writers and sorting | Control loop | Loop µs per record |
|---|---|---|---|---|---|---|
| 4 cores, 1 loop | 512 | 0.55; 0.29; 0.01 | 0.88 | 0.42 | below 0.1 | 1.6 |
| The same, with 4 times `replication.buffer.bytes` | 515 | 0.61; 0.30; 0 | 1.00 | 0.41 | below 0.1 | 1.8 |
| 4 cores, 2 loops * | 629 | 0.85; 0.45; 0.21 | 0.69 | 1.84 | below 0.1 | 2.1 |
| 16 cores, 4 loops * | 875 | 1.24; 0.92; 0.53 | 0.64 | 3.32 | 0.25 | 2.5 |
| The same, 12 teams | 826 | 2.00; 1.08; 0.64 | 0.82 | 1.01 | 0.42 | 3.7 |
| 16 cores, 8 loops | 1,248 | 2.18; 1.37; 2.85 | 0.48 | 2.26 | 0.31 | 2.8 |

In the rows with *, the writers touched the virtual machine's memory for the first time, which cost them up to seven times their usual system time. Such a run of the first row had 345,000.

- **One loop is bound by its CPU time,** at about 510,000 stored records/s, or 310 MB/s. Its broker then uses 1.3 of 4 cores. A larger window changes nothing.
- **With more loops, the machine is the limit.** The generator takes 8 µs per record and the brokers 8, so 3.5 times 512,000 needs 29 of the 32 vCPUs. With 8 loops, the loops waited for a CPU nearly as long as they ran.
- **Native traffic has no hand-off between loops.** A profile of four loops has 33% in system calls, 26% in the leader's appends, 23% in pushes and 16% in the followers' appends, and no lock.
- **Skew is small here.** Those four loops ran for 0.47 to 0.52 of the time.
- **The disk comes first.** Four saturated loops would store 1.2 GB/s and write twice that, which is all that this disk takes. The 8 loops of a 32-core broker would write 5 GB/s and send 4 GB/s.

## At the design load

70,000 led records/s per broker, which is 4,400 for each of 16 cores. One run per row on a busy host with a real disk.

| Loops | Cores per broker: loops; all | TCP segments per record | Commits per record | Acknowledgement p50; p99, ms |
|---|---|---|---|---|
| 1 | 0.81; 1.43 | 0.33 | 0.009 | 7.2; 15.6 |
| 4 | 1.45; 2.18 | 0.70 | 0.032 | 6.5; 16.4 |
| 8 | not sampled; 2.6 | 1.09 | 0.030 | 12.7; 121, with the host saturated |

A loop costs about 0.25 cores whatever the load, mostly for the frames of clients. That is 50% more per record, but only 5% of a 16-core broker, and it shrinks as frames grow.

## Options

| Option | Verdict |
|---|---|
| One connection per client and broker | Not built. It saves at most that 5%, and adds a copy and a hand-off for 3 of 4 batches to the loops at saturation, which are the limit. |
| One group commit for all loops | Not built. Three more writers cost 0.19 cores, and one writer would serialize the copies and checksums of all loops. |
| Ranges that move between loops | Not built. A replica is in its loop's store, and clients of 0.3 compute the loop from the range's id. It would remove the skew in the next table. |
| One loop per 2 cores | Not the default. It raises a peak that is already beyond the disk, and doubles every client's connections. `data.loops` sets it for a broker whose loops are busy with TLS or decompression. |
| **Topic ids that spread their ranges** | Chosen. It needs no change of a format or of the protocol. |

## Skew

The busiest loop is busiest by chance: a topic's ranges are hashed independently, and one hot topic has a fifth of a team's traffic. With four loops that alone limits the gain to 3.45.
The hash is fixed, but the id is not, so its creator now takes the best of 64 candidates. Each figure is the busiest loop's load over the mean, from 40 calculated trials.

| Ranges on the broker | 4 loops: random; best of 64 | 8 loops | 8 loops, best of 1,024 |
|---|---|---|---|
| One team | 1.16; 1.09 | 1.28; 1.18 | 1.16 |
| Three teams | 1.10; 1.04 | 1.19; 1.11 | 1.09 |
| `few-topics` | 1.30; 1.13 | 1.57; 1.27 | 1.07 |
| One topic of 12 ranges with skewed keys | 1.54; 1.30 | 2.15; 1.53 | 1.33 |

The gain is calculated and not measured. It applies to loop counts that are powers of two, and to topics that 0.4's client or a Kafka client creates. It shrinks if a topic's ranges are on different brokers, and does not cover ranges that are added later.
What remains is mostly the skew of the keys within a topic.

A wrong guess: that the backpressure window limited one loop, because it was only two thirds busy in the first runs. Those were the runs whose writer waited for new memory.
