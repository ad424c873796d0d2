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
