# Tests that failed when the random stream shifted

Starting `ListenerProbe` on simulated brokers changes each test's layout and timing. Two model-run trials, on different commits, failed the tests below.
Simulated brokers still do not start the probe, because the last three failures remain. To repeat them, call `ListenerProbe.startProbes` in `SimulatedBroker.handleStartup` at the commit that added this file.

| Test | Cause | Change |
|---|---|---|
| `CutLinkRepairTest.repairsLastCopyIfDestinationCannotReachIt` | A broker used no detour to a shard leader that only its own table had dead. | Fixed in `ForwardedLeaderRoute`. The failing trace passes with only that fix. |
| `QuotaOutageTest`, both cases with a restart | The chosen shard had two dead voters and a restarted one, which cannot rejoin without a quorum. | The choice counts the restarted voter. |
| `ResponseMemoryTest.buildsOneMetadataResponsePerTask` | The 70 MB were one iteration of the test clients' loop, with 148 network events. | It also samples after each decoded response. |
| `DamagedActiveSegmentTest` | `damageRecord` searched a Raft journal in which the power loss had left an unreadable block. | It skips such blocks. |
| `KafkaUncleanSealTest` | Both wiped replicas were voters, and the shard had no quorum after the third replica's restart. | At most one replica is a voter. One native record precedes the Kafka batches. |
| `OverloadTest.completesCreationsThatOverflowTheShardQueue` | The router's queue refused 2,005 attempts, and the shard's queue none. | Twenty clients send the 1,000 creations. |
| `FailingDiskTest.refusesEachAppendToFullClusterWithinSecondsAndNamesCause`, at 1 of 6 seeds | A follower fills first and closes its connection. A recovery could include the batches in flight, so they get `OUTCOME_UNKNOWN`. | None. A definite refusal would have to wait for the seal's commit; that was not built. |
| `UncleanSealTest.describesAndRepairsTheEmptySegmentOfAnUncleanSealAtOffsetZero` | The three wiped replicas were three of five voters. | None yet. It needs `createWithFewVotingReplicas`. |
| `QuotaOutageTest.ignoresDeletedTopicOfLaggingFollower` | A bug. The lagging follower was broker 0, which also measures quotas. Appends below the quota were refused retryably until they expired. | [Fixed](bugs/quota-cut-off-broker-restores-estimate.md), with a direct test. |

## `CpuShortageTest` in 0.4

The confirmation of native changes shifted the stream, and `recurringPausesOfAllBrokersMoveLittle` had 28 recoveries against a limit of 24. It failed at 3 of 16 seeds.
Nearly all recoveries were in the first 10 s: a follower raised its timeout only after one of its leaders had come close to it, so each pair paid for its first long pause.
A loop now also counts its own pauses. The test is unchanged.

| Seeds 1 to 16 | Recoveries: least, mean, most | Failures |
|---|---|---|
| Before | 9, 19.6, 29 | 3 |
| With own pauses | 8, 13.0, 19 | 0 |

The cost: after a pause of its own, a follower waits up to twice that pause, and at most 1.5 s, before it recovers a silent leader. That decays by 50 ms per second.

## `LocalityTest` in 0.4

The case with a shared topic on nine brokers failed whenever an unrelated change shifted its trace to a bad one. It had two causes, both in `LabelResolver`, and both in the first seconds of the shared topic.

- One range could relate two teams' writers after three chance repetitions. A second range must now agree.
- A range that had met 13 to 16 of its 72 writers took the label of one team. That team then looked scattered, its merges unbalanced the brokers, and balancing rolled for 10 s. Such a range now has no label until its writers recur.

| Seeds 1 to 120 | A team keeps three leaders | Rolls continue |
|---|---|---|
| Before | 7 | 5 |
| Only the first change | 2 | 13 |
| Only the second | 8 | 2 |
| Both | 0 | 0 |

The wrong guess was that the first change would do; alone, it made the test fail more often. The test of eight seeds now allows no exception.

## `FailoverCostTest` in 0.5

Unrelated changes shifted the stream, and a range that kept its leader stalled for 125 ms against a limit of 100 ms. The test failed at 3 of 6 seeds, and at 2 of 6 on 0.4.
The long stalls came 2 to 5 s after the data center's return, when the segments roll onto brokers that are still catching up. A roll that only spreads three existing copies now waits 8 s for such a follower. Eight seeds then had 64 to 97 ms. The test is unchanged.

The cost: after an outage, active segments stay in two data centers for 8 s longer.

## `AppendShareTest` in 0.5

Five of eight seeds failed at least one of its cases, and the even pacing of sorting made that five of six. The test is unchanged. Besides [two](bugs/fair-shares-miss-long-queue.md) [bugs](bugs/fair-shares-drain-backlog-slowly.md), these were the causes.
The figures are simulated, at eight or twelve seeds, and each row includes the changes above it.

| Cause | Change | Result |
|---|---|---|
| The additive term held the latency at 1.3 to 1.6 times the target | It applies only below the target. | Light p99 beside three floods: 15 to 22 ms, from up to 29 |
| The capacity is two thirds of the peak, which understates the fixed latency | The target rises three times as steeply. | A flood with syncs of 20 ms keeps 79 to 92%, from 69 at the failing seed |
| A pass of sorting during the probes counted as fixed latency | The lowest latency of 4.5 s counts, and the third probe comes sooner. | Not enough: two of eight seeds had 42 and 69 ms beside many connections |
| The same | Sorting idles while senders wait. | 9 to 10 ms at all eight |
| The steep target let a flood of tiny requests queue in its sockets, where the window does not measure | It is steep only up to three times the probe. | One of twelve seeds fails, from three |

Two attempts at the last failed, and were not committed: letting a window shrink below the capacity to its last size at full rate, and timing a request from its sender's resumption. They left three and two failing seeds of twelve.
The case with large batches and two loops also reaches its bound of 25 ms at two of twelve seeds, and a flood with syncs of 4 ms keeps as little as the required 60%.

The cost: a limited flood defers sorting.
