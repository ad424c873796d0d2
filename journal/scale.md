# What broke at 1,000 brokers

The scenarios passed their correctness checks on 18 local brokers at the first attempt. At 1,000 brokers the cluster formed in
31 s and created 100,000 topics in 1.7 s, and then collapsed before any fault. Each run cost about 50 core-hours, so every
figure is one run, and several changes often share a run. Where a change was not measured alone, the table says so.

## Congestion that sustained itself

The first setup subscribed to 1.3 million idle ranges and started 54,000 first appends at once, on cold JVMs, with 20 brokers per
8-core machine. A machine's tunnel carried about 110,000 packets/s at most. After two minutes, one sampled broker had
appended 5 records, saw 469 members as unreachable, and sent about 1,800 shard leader probes per second. The median round trip was 1 s.

The cause was a rule that is right for one shard: after 200 ms of silence, probe a voter every 25 ms. Under congestion all 128
shards are silent, on every broker. Gossip and the client had the same form of defect: a timeout caused more traffic than a success.

| Run | Changes | Result |
|---|---|---|
| 1 | | Collapse during setup. |
| 2 | Fast probes only for a leader that gossip suspects; at most 24 unanswered probes per broker | Probes fell to 90–200 per second. Still collapsed: gossip now sent 1,000–1,900 datagrams/s per broker. My guess that probes were the only cause was wrong. |
| 3 | The setup ramps its appends, and subscribes afterwards | Setup took 65 s. At 50,000 records/s, the rack loss collapsed the cluster again. |
| 4 | Twice the machines. Refuted suspicions extend gossip timeouts; late probes delay verifications; false timeouts extend a client's limits | No collapse. Stall 12.8 s, burst 8.7 s. The share of hardware and of code is unknown. The native stampede had not ended after 90 s. |
| 5 | The next three sections; 21 client machines instead of 9; 20,000 records/s | Stall 1.5 s, burst 6.8 s. Data center loss: stall 35.9 s. |
| 6 | | Decommissioning 50 brokers had not ended after 100 s. |
| 7 | The last two sections | Data center loss 8.5 s, decommissioning 22 s, burst 4.7 s, stall 3.3 s. |

Run 3 changed the workload, not the system. **The setup of run 1 was never repeated on the final code**, and neither was the
density of 20 brokers per machine, so that overload may still collapse a cluster.

## A segment that only its dead leader knew

In run 4, all but 51 of 105,557 segments were replaced within 4.6 s, and 37 waited until the shard saw their leader as dead. The
explanation that fits is a leader that stopped between the commit of an opening and its message to the followers. A broker that
reads such a range now names the segment to a follower if gossip suspects the leader. That tail did not recur in runs 5 and 7.
Letting the shard act on suspicion would also work, but only after its 3 s scan delay.

## The balancer moved noise

One record gives a range a smoothed rate of about 180 bytes/s. The balancer moved such ranges 128 at a time: about 1,200 rolls per
broker during setup, and so many idle handovers that a rack held 105,000 active segments instead of 156,000. They now move only
to a broker near half of the mean load or below. Rolls fell to about 470 per broker. This may contribute to the slow ramp of new brokers.

## Clients abandoned busy survivors

A client closed a connection after 600 ms of silence, and a probe after 1.5 s. Ten thousand clients that connect to two followers
exceed both, and each retry is another connection. A new connection now gets 3 s if the client has just seen a timeout, and the
probe limit doubles. The stampede then ended in 6.5 s. The 1.4 s of run 5 is discarded, because its fault was applied 8 s late.

## Optional work delayed recovery

Losing a data center needs 430,000 recoveries, for which clients wait, and 870,000 rolls, for which nobody waits. Each broker has
only about five recoveries per shard, so four requests in flight meant no batching, and shard leaders kept changing for 30 s. Range
operations now wait for the previous response unless eight are queued, and unfinished transitions use up the limit on planned
rolls. Together: 35.9 s to 8.5 s. The price is a slower replacement after a rack loss (5.3 s to 8.5 s), and perhaps its longer stall.

## Progress polls scanned every shard

Each decommission poll made all shard leaders scan their segments. With 50 brokers polled twice a second, only 11 of 128 shards
answered a status request. Callers on one broker now share a scan, and the scenario polls every 3 s.

## Footprint

| Change | Private memory of an empty broker |
|---|---|
| Serial collector, C1 | 60–66 MB |
| Class cache, mapped without relocation | 47–51 MB |

With 3,900 replicas, a host averaged 97 MB without the cache (after a rack loss) and 74 MB with it (before one). The training run
first produced an empty cache: the four JVMs shared one output path, and it worked only for the one that started last. Eight
disk read threads took brokers to 34 threads during catch-up reads, so a small node has one.

## The harness

- Parts synchronize and exchange histograms through a topic of the cluster, so they need no second channel.
- The history checker's load covers churn, bursts and stampedes. The bulk load keeps the generator's own verifier.
- The first starvation attempt had no effect: Linux grouped the 15 busy loops by session, so the broker still got half a core.

## Not tried

- Slower heartbeats on quiet replication connections, for idle CPU. They would lengthen the stall of quiet ranges.
- A limit on repair copies per second, beside the one on bytes.
- A leader that hands its ranges over when its own loop lags.
- Relaying through shard followers, to bound a shard leader's connections.
