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
