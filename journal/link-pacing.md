# Pacing links by frame count and round trip

## Problem

Each loop iteration ended with one frame per connection that had anything to send. The faster a loop was, the smaller its frames, and nothing
batched more when the network queued. Three special cases had grown around that: push rounds of a fixed 2 ms, a detector of sparse Kafka
producers, and suspended heartbeats.

## Roofline of the test hosts

4-vCPU virtual machines in three sites, whose traffic passes through a user-space tunnel on the same cores. One 2 s run per row, with an echo
program and `dd`. The two disk figures are two hosts of one allocation.

| Resource | Measured | Needed for 30,000 records/s per broker | Limit in records/s |
|---|---|---|---|
| Round trip, same site; other site | 1.4; 1.6 ms | two per append, and 1 ms of linger | a floor of about 5 ms |
| Packets | 40,000 round trips/s, at twice the idle latency | 8,000 sent with dense links; 140,000 with one per record and hop | 9,000 with sparse links |
| Bandwidth | 265 to 400 MB/s | 93 MB/s out: two followers and three readers | 85,000 |
| Synced direct write of 4 KiB; 64 KiB, to new blocks | 0.3 and 0.9 ms; 0.3 and 0.85 ms | one per commit | none: commits grow |
| Disk bandwidth | 0.8 and 1.7 GB/s alone; commits took 1 to 9 ms when 48 hosts wrote at once | 108 MB/s with sorting | not isolated |
| Data loop | 16 to 23 µs per led record, with its two followed ones and three pushes | 0.5 to 0.7 of one core | 43,000 to 62,000 |

With dense links the data loop is thus the first limit. Its profile at 30,000 records/s is flat: appends as leader 23%, writes as follower 19%,
commits and pushes 15%, sends 15%, receives 7%, waking up 7%. The hottest instructions follow first accesses to per-range objects.

## Options

| Option | Verdict |
|---|---|
| Fixed rounds | Gained nothing on sparse links ([locality.md](locality.md)), and delay an idle link. |
| A window of frames in flight | Not built. A producer's replies come per range, so one stalled range would hold the window of all others. Frames of a window also bunch up, and pushes have no reply. |
| An interval of frames in the last round times a cost, or a fraction of the round trip if that is longer | Built as `Pacer`. The first term bounds a loop's frames per second whatever its link count. The second slows senders when anything queues. |

## Measurements

`teams` on 6 hosts at 30,000 records/s each, with a throwaway patch that puts each team on one leader, so that placement is not a variable.
Each row is **one run** of 15 s, and latencies are medians over the client hosts, in ms. Steal time varied from 0.1 to 0.4 cores between the runs,
and one host was much slower than the others, so the p99 column is mostly noise. Packets and p50 are repeatable.

| Data loops | Variant | p50 | p99 | Packets per record | Broker cores |
|---|---|---|---|---|---|
| 2 | No pacing; pushes every 2 ms | 18.6 | 93 | 0.65 | 1.37 |
| 2 | 2 rounds per round trip | 15.6 | 49 | 0.33 | 1.29 |
| 2 | The same, and the generator sleeps 1 ms instead of 0.2 ms | 16.0 | 69 | 0.34 | 1.32 |
| 2 | The same, and commits at least 1 ms apart | 14.7 | 82 | 0.34 | 1.30 |
| 2 | 2 rounds per round trip, but released placement | 26.3 | 76 | 0.78 | 1.31 |
| 1 | 2 rounds per round trip | 15.5 | 41 | 0.19 | 1.05 |
| 1 | 4 rounds (with twice the steal time) | 19.3 | 56 | 0.22 | 1.05 |
| 1 | 8 rounds (chosen) | 11.3 and 13.4 | 76 and 34 | 0.30 | 1.05 |
| 1 | 8 rounds, and frame costs of 0.15 and 0.25 ms instead of 0.4 and 0.5 | 9.9 | 66 | 0.38 | 1.05 |

On another allocation the released build had a p50 of 38.5 and a p99 of 108 ms at that rate. So by itself pacing halves the packets, locality
halves them again at this size, and one loop instead of two saves another 40% and a quarter of a core.

The generator's producers now sleep at least 0.5 ms instead of 0.2 ms. That adds 0.15 ms to every latency, and saves about 0.1 cores per team.

## Wrong guesses

- **That half a round trip is the natural interval.** The producer's round trip contains the follower's wait, so the two delays compound. Once links
  are dense, packets are a fifth of the limit, and the latency is worth more.
- **That the collector causes the p99.** On 48 hosts, ZGC gave a p50 of 14.7 and a p99 of 46 ms, against 14.1 and 56 with G1, on 0.04 more cores. G1 pauses for
  5 to 25 ms every 4 s. One run each cannot separate those, and ZGC has no class archive gain or failover measurement, so G1 stays.
- **That sorting causes it.** It did while it reread files in large bursts: p99 per second rose from 12-19 to 20-70 ms when it began. Since it sorts from
  memory, turning it and commit pacing off changes nothing on 48 hosts: p50 12.4 against 12.9 ms, and p99 60 against 47.
- **That congestion control causes the spikes.** About every 20 s, one team waits 150 to 200 ms. A sleeping probe process and the safepoint logs of both hosts show no
  pause then, and TCP's counters show loss probes and up to 70 retransmissions, which include the tunnel's own. CUBIC instead of BBR did not help (p99 78 against 35 ms, with
  more steal time). The loss is probably below the tunnel. That is inferred, not isolated.
- **That one frame budget suits all brokers.** Ten one-core brokers on a host each spent a whole host's budget. Their default cost is now four times higher.
