# Release 0.4 on separate hosts

## Questions that one machine cannot answer

1. Is 0.4 faster or slower than 0.3 when each broker has its own disk, and the replicas are 2 ms apart? The link and the pacing were tuned without a network, and 0.3 never ran on separate hosts. The smallest
   cluster of the `teams` workload has six brokers of 4 cores and six client hosts. It also serves as a rehearsal of the next question's commands.
2. What do the brief's failures cost the released code at 1,000 brokers? The [last run at that size](time-at-scale.md) stalled for 17 s at the return of a data center, took 10 and 20 s for the stampedes, and left a new broker without appends.
   Each has had a change since, but one machine holds a tenth of the brokers, shards and clients, and the stall of 270 brokers was a third of that at 1,000. The run needs the same 100 broker hosts and 25 client hosts, and only those scenarios.

## Six hosts, on aef0b607

[The docs](../docs/operating/scale.md#6-hosts) have the table. The order was 0.3, 0.4, three times, in slots of 150 s on the same hosts.

| Run | 0.3 | 0.4 | 0.3 | 0.4 | 0.3 | 0.4 |
|---|---|---|---|---|---|---|
| Stolen cores per client host, of 8 | 2.9 | 2.7 | 1.8 | 1.4 | 1.3 | 1.4 |
| Degradations | | 2 | | 3 | | 1 |
| p99 of the native warm-up, s | 1.8 | 1.0 | 0.3 | 1.0 | 0.5 | 0.7 |
| p99 of the Kafka warm-up, s | 2.8 | 3.9 | 1.1 | 2.5 | 0.6 | 5.2 |

We expected 0.4 to be at least as fast, and it was not. A seventh run, of 0.4 with the brokers' metrics, had a native p99 of 0.5 to 0.8 s at the highest rate:

- The native phases had no fair-share pause, so equal teams are not limited. Three of six brokers were degraded, and 16,700 segments rolled in 70 s, 4,600 of them for balancing.
- The Kafka phases had 840 to 3,800 pauses per broker. All six teams share one prefix, so the only other tenant was the native run that had just ended. That makes the Kafka rows a measurement of a dominant team on cold brokers.

Runs with the degradation rule or the limits switched off would show their shares, and were not made. The gray-failure rule was tuned for one slow broker, and may cost more than it gains where the slow host changes every few seconds.

Release 0.2 had these figures on six quieter hosts, which lost 0.2 to 0.5 cores:

| Brokers | Clients and server | Records/s per broker | Seconds | p50 | p99 | End-to-end p99 | Packets per record | Broker cores |
|---|---|---|---|---|---|---|---|---|
| 6 | Native | 30,000 | 20 | 31; 16; 16 | 3,555‡; 41; 44 | 3,490; 49; 53 | 0.3 | 1.0 |
| | | 25,000; 20,000; 15,000 | 12 each | 17; 15; 12 | 113; 38; 28 | 122; 48; 38 | 0.4; 0.6; 0.8 | 1.0; 0.8; 0.8 |
| | | 10,000 | 20 | 17; 9; 9 | 41; 18; 17 | 50; 28; 27 | 1.0 to 1.3 | 0.7 |
| | | 5,000 | 60 | 12; 8; 7 | 26; 15; 13 | 35; 25; 23 | 2.0 to 2.3 | 0.6 |
| | Native, release 0.1† | 10,000 | 15 | 21; 25; 22 | 54; 73; 63 | | 3.4 | 1.2 |
| | Kafka's Java client | 10,000 | 12 | 32; 23; 18 | 130§; 58; 40 | 167; 116; 77 | 0.6 to 0.9 | 0.8 to 1.1 |
| | The same, Kafka 4.4 without fsync | 2,000; 500; 100 | 10 each | 199; 65; 30 | 1,040; 251; 71 | 893; 240; 69 | 10; 17; 23 | 2.3; 2.2; 1.7 |

† The median team's percentiles. ‡ The backlog grew until the phase ended, and 24,000 records were not sent. § One team did not finish.

## 1,000 brokers, on dbe668b9

One run of `steady:15s steady:10s datacenter-loss:15s steady:10s rack-loss:25s stampede:6s kafka-stampede:8s growth:30s`, with [these figures](../docs/operating/scale.md#1000-and-3800-brokers).
All 7.7 million records were read again, with no violation and no failed operation.

- **The return** stalled for 10.8 s, from 16.9, and the cut for 3.1 s. The outage caused 0.15 seals per range, 2,521 of them on ranges that kept their leader. The longest waits were first appends to a topic, which need a lookup; others took up to 7.1 s.
- **The Kafka stampede** took 11.5 s, from 20.4, and the native one is unchanged.
- **Everything else was worse than in the earlier run,** also without a fault: a p50 of 39 to 54 ms, against 12 to 17. The broker hosts lost 10% of all their time, about as before. The client hosts lost 36% of the time in which they could run, and five
  lost over half. There were at least 795 degradations, against 321 in a longer run. We cannot tell the hosts' share from the code's, because no earlier build ran on these hosts.
- **The growth had a stall of 34 s, which is not traced.** From 5 s after the start of the new brokers, over 1% of the appends and some topic changes waited, and the backlog drained over the next 17 to 34 s. At most two of the 25 generators saw over 5.8 s.
  A starved generator fits that, and so does one team's slow shard or leader. Only the brokers' warnings were kept, which were all degradations.
