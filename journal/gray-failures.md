# Gray failures: peers measure a broker against a reference

## Problem

Release 0.3 had four detectors, each of which a broker applied to itself: `StarvationDetector`, `SlowDiskDetector`, `LoadPenalty` and `ListenerProbe`. None could see the network.
Behind a link of 8 Mbit/s a broker kept its load with a p99 of 17 s, with 5% packet loss the p99 was 228 ms against 7, and the status named neither.

## Options

Only the last was built; the others were rejected by argument.

| Option | Drawback |
|---|---|
| Each leader compares its two follower links, and accuses the slower | A broker that only leads has no accuser. One that was relieved has no links, so nothing shows whether it has recovered. |
| Observers probe all the time | Idle brokers would pay for 400 probes per second. |
| A slow link starts probes by three observers, each with a reference broker | A verdict takes three seconds after the link's report. |

A mean does not separate 5% loss from noise: one retransmission among 50 probes adds 4 ms. Weighting each probe by its delay gives 200 ms, which is what queued appends see.
That statistic is nearly a maximum, so the rule compares the subject's best of three measurements with the references' worst. By calculation, a median against that maximum would blame
a broker in about 1% of the attempts when a whole data center loses 1% of its packets, and the best sample in under 0.1%.

## Measurements

Six real brokers and two clients on 4 cores of a shared host, 3 MB/s from a native producer, one run each, before the resumable link. Acknowledgement p99 in ms:

| Fault on the busiest leader | Before | 0 to 10 s | 10 to 20 s | 20 to 30 s | Verdict after |
|---|---|---|---|---|---|
| Inbound link of 8 Mbit/s | 9.6 | 1,310 | 9.4 | 10.4 | under 10 s |
| Syncs of 100 ms | 13.3 | 167 | 11.7 | 12.8 | 5 s |
| 5% loss in each direction | 69 | 157 | 8.1 | 148 | 7 s |
| Stopped for 150 of every 200 ms | 101 | 147 | 172 | 88 | 11 s |

The last two ran beside builds that delayed all brokers, so they show only the verdict. No other broker was blamed in any run.

## What failed

- The first version screened with one observer before it asked all. That cost a second, so a link that has become slower now starts a full measurement.
- The disk's write probe was timed on its worker, where simulated time stands still. It is now its own task, timed on the loop.
- A broker forgot that it was unconnectable when only one observer remained, just when its shard peers needed that flag to answer on its own connection.
- With three brokers, one crashed and one unconnectable, the shard now keeps its quorum. Appends still stall, presumably because recoveries and new links dial the unconnectable broker.

## Independent check

A model that wrote none of this read the change, swept simulator seeds, and ran real brokers on 6 cores of a host with load averages of 30 to 150.

| Finding | Evidence | Change | After |
|---|---|---|---|
| Two slow brokers of one data center were each other's reference | Nine brokers: 5 of 6 were not degraded after 15 s | An observer changes a reference that alone masks the subject | All within 20 s, in 24 runs |
| Behind a narrow link, appends waited up to 17 s beyond the handover | The test had passed by its seed: 6 of 16 other runs failed, and 12 of 24 once the simulated link was shared per stream. Three real brokers had a p99 of 233 ms from 10 to 20 s. | The broker disconnects its native producers, whose backlog hid the redirects | 0 of 32 fail with the shared link. The former single queue, which also kept the frames of closed connections, still fails 2 of 32. |
| With all brokers saturated, one was blamed | 7 of 30 seeds, for example at 1,460 ms against 381 | A factor of 10 above references of 100 ms | 0 of 40 |
| After a common delay, a fault waited for the screening of every 8 s | Real verdicts after 13 and 20 s; 8 of 8 seeds missed 10 s | Screening every 3 s while a link is slow | 1 of 8 seeds misses it |
| In a one-way cut, a native consumer was 13 s late | The cut broker hears no gossip, so it has no observers and is never degraded. The shards reassigned its idle ranges, and their notices were dropped. | It polls those ranges, and fails their readers if it cannot | 2.1 s on real brokers |
| An unconnectable broker and a crash stopped appends | [Its own entry](bugs/operator-unconnectable-broker-leaves-two-replicas.md) | Reverse connections | The longest real append took 114 ms. With TLS, all 800 records were read. |

Dropping `RouteChecker`'s trust in a pushing leader was rejected by calculation: a consumer needs up to 10 s to find a range quiet. Polling alone failed 1 of 8 seeds, in which the cut broker could not reach one shard.

No real broker was blamed in a rolling restart, at 27 times the steady rate, or in `bin/scenario steady overload datacenter-loss`. In simulated clusters of 30, 100 and 250 brokers, only the one with packet loss was, after 8 to 12 measurements in all.

| Real fault, six brokers, before the last two changes | Verdict after | p99 in ms: control; 10 to 20 s; 20 to 30 s |
|---|---|---|
| Stopped for 150 of every 200 ms | 4 s; 13 s | 16, 69, 10; 96, 399, 89 |
| 5% loss | 20 s; 5 s | 17, 388, 53; 14, 78, 31 |

These miss twice the control's p99 after 10 s. The host's load moved the control itself between 14 and 96 ms, so the runs cannot show how much of that is the product's.
With all changes, one run each met it, with verdicts after 5 s: 19 ms against 39 for the stopped broker, and 31 against 51 for a link of 8 Mbit/s in a cluster of three. The loss was not run again.

**Eight data loops on few cores.** Three cold brokers on 4 shared cores got 60,000 records/s for 15 s. Of 900,000 records, 237,000 to 628,000 were acknowledged in four runs, and 593,000 and 894,000 with 0.3.
One loop gave 177,000 and 895,000, so the loop count is not the only cause. Without thread priorities it was 408,000 and 867,000. That spread decides nothing, and needs an idle host.

Not checked: the heap of a real broker during a snapshot transfer, an expired certificate, and Kafka producers behind a narrow link in a cluster of three.

### Review of those fixes

A third model read them. A refused reverse connection was decoded as a client's `Hello`, whose `service` was the error code; it is now closed, and `ReverseConnectionTest` covers the handshake.
The shared link is the more lenient model: a waiting frame keeps its share when another stream starts, so bursts can exceed the rate. The 2 failures of 32 with the single queue are therefore not explained.
A reverse connection is matched by broker id only, and so is a direct one.

## A broker that ran a quarter of the time was missed

`SlowTeamTest` once found no verdict in 2 minutes. The first guess was the host's load: references above 92 ms mask pauses of 300 ms. With two such tests and four other clusters on four cores, however, they were 1 to 33 ms,
with one of 132. The simulator then missed such a broker on an idle host, if it had no replica. Without a slow link only the single probe runs, and it is biased twice: the subject
requests it while it runs, and it follows an untimed ping, which returns when the subject resumes. All nine samples were at most 1 ms. Whether the failed run's broker had no replica is not known.

| Option | Result |
|---|---|
| The observer waits for a random time of up to 1 s | No verdict, because the ping still aligned the probe. The wait also delayed the verdict on a CPU limit beyond 10 s. |
| A timer that is 25 ms late makes the next screening a series, after 3 s (chosen) | A verdict within 10 s. A broker without pauses sends no further probe. |

## The narrow link of the simulator

| Model | Failed runs of the narrow-link test | Defect |
|---|---|---|
| One queue for all bulk streams, which small frames bypass | 5 of 48, and 4 of 48 without the frames of closed connections | A stream with 2 KB waited for the seconds of all other streams' backlog, while pings passed in 150 ms. Handovers timed out, and no failure detector fired. TCP shares a link by stream. |
| Each frame's share is fixed when it is sent | 0 of 80 | It delivered up to 3 times the rate in a second. |
| Streams take turns packet by packet (today) | 0 of 64 | It never exceeds the rate. |

The first model shows a limit of the design: a degraded leader hands over its ranges by itself, so a link that starves its shard calls but passes gossip keeps them there.

**Two slow brokers** of one data center took 5 to 6 s in 12 of 18 runs, and 13 to 14 s in the others. There, the second had one observer that was slow itself, and one whose only
reference in that data center was slow. It gets its second vote once the first is degraded. The test now also requires the first verdict within 10 s.
