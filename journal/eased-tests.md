# Fault tests that were changed after they failed

This is a model-run review, by a reader that made none of the changes. It judges each change from its commits and from today's test. The list came from a partial
scan of the history, so other such changes may exist. "Seeds" are values of `-Dsimulation.seed`.

## Verdicts

| Commit | Change | Was the original case promised? | Verdict |
|---|---|---|---|
| 61a4b564 | The simulated operator repeats `declare-lost` for a mount point | Yes | **Hid K7; already restored** by its fix. `UnmountedVolumeTest.declareLostAlsoCoversMountPointThatAppearsLater` has the case, and seed 30138009 passes, although it no longer has the same trace. The operator still repeats the command in an older case: a removed broker whose last disk was still joining. |
| c9d5d91d | `DiskFaultTest` retries the opening of a store without a bound | That read errors are not taken for damage: yes. That a start succeeds while 20% of reads fail: no. | **Too weak; bounded now.** The first attempt failed at 1 of 40 seeds, because each of the catalog's two copies is read once. The test allows three retries, and only for that error. |
| c9d5d91d | `CatalogScaleTest`'s bound rose by 10% | No | **As strict.** It checks an estimate, and no fault. The commit added two fields to each file, and raised the estimate from 160 to 176 bytes. Both bounds rose by as much. |
| 4e49d7f2 | The stampede scenario draws its topic again if the shard's leader follows it | Yes: appends must keep flowing while machines fail | **Hides K21, which is open.** `SharedBrokerOutageTest.appendsWhileRangeLeaderAndShardLeaderArePaused` has that layout, and is expected to fail. The scenario needs real time, and still avoids it. |
| dd09f31a, e56fbaf0 | `AppendStallTest` refreshes all routes before the rack loss | That no append fails: yes. The 100 ms for other ranges: no, a failure may cost time. | **Restored** as `rackLossStallsNoRangeLongerWithStaleRoutes`: no append fails, and every range meets the limit of the ranges that the rack led. It passes at seeds 1 to 6. The unchanged original passes at seeds 1 to 3, but only while no range has just moved. |
| bfb40455 | Its decommission ends with an exit instead of a power cut | Yes: the host may be switched off, and appends must not pause | **Hides K25, which is open.** `VanishedLeaderRouteTest` has the stale route to a vanished host and the same 250 ms, and is expected to fail. |
| c98e3d47 | `ShardIsolationTest` searches for the three voters to pause | Yes | **Restored** beside the search, at seeds 1 to 7. The search picks a harder layout: the original one cost no range two replicas at 4 of those seeds, so its precondition failed. Both accept the stall of such ranges, which is K27; `SharedBrokerOutageTest` forbids it, and is expected to fail. |
| dbcd5863 | The double-loss tests search for a segment with at most one replica on a voter | `DamagedActiveSegmentTest`: yes, since one voter is wiped and the others restart. `DelayedRecoveryTest`: only while the shard keeps its quorum. | **Restored** in `sealsUncleanlyWithOneDamagedAndOneLostReplica`, with two or more voters, at seeds 1 to 6. `DelayedRecoveryTest` also passed with two. With three, it takes the shard's quorum away, and so cannot test the late seal of a working shard. |
| f0f7a96b | The large listing may have no large topic's partitions | Yes, for pattern subscriptions | **Hid K1; already stricter** since its fix: every partition is required. |
| eaa0d42a | A slowed decommission may leave 95% of the replicas instead of 90% | No: the pace is not promised | **As strict where it matters.** The bound was 95% at first, and the measured time also fell from 8 to 5 s. The lower bound, which ccf4d1f1 cut from 50% to 30%, still fails without slowing, which leaves 0%. Today 72% are left. The end within 40 s and the absence of failures are unchanged. |
| b3b952f8 | The growth scenario counts moved segments only from the start of the new brokers | Yes, that no sealed data moves | **As strict.** A broker that has not started cannot cause a move. The counter is shared with repair, so `AddedBrokerTest` now checks the promise in a cluster without repairs. |
| b216e3eb | `RingPlacementTest` lost its assertion on new brokers | Yes, that they get new segments | **Already restored**, as `favorsNewBrokersWithoutOverloadingThem`. Their share of leaders must be at least 1.2, and of followers 0.95 instead of 1.2, because follower pairs are now even by design. `LocalityTest` and `LoadBalancingTest` check the 30 s. No test shows K26, which needed 1,000 brokers. |
| 58d053a0 | The nearly full simulated disk grows after a restore | No | **The test was wrong.** The restore could put more bytes on the disk than it had, or take the reserve, while the checker required every write to succeed. The disk is still nearly full afterward. A disk that really has no space is K23, whose `ForeignDiskUseTest` is expected to fail. |
| 9ddd6873 | The sarama 1.22 member calls `RefreshCoordinator` | Yes: a client should need only a new address | **A workaround for K29; not restored.** That release never asks a running broker again, so the test could only time out, in real time. The current release runs without the call. |
| 5fbeb09b, 46be897f, 6080dfa3 | That member's limit on a pause went from 1 s to none, and then to 5 s | No: the client sleeps for 2 s whatever the broker answers, which is documented | **As strict for the broker.** The same release with a backoff of 100 ms must still meet the 1 s. Neither may rebalance, skip or repeat. |
| 47f66c88 | `LocalityTest` runs 15 brokers instead of 9 | Yes | **Restored.** `keepsEachTeamOnTwoLeadersNearItsProducers` runs both sizes, with the same limits. Nine brokers with a shared topic fail at a third of the seeds: [an open bug](bugs/shared-topic-adds-third-leader.md). |
| 0d4a0ec8 | It counts only ranges of at least 512 bytes/s | Not for quiet ranges, which [placement](../docs/internals/placement.md) excludes below 256 bytes/s | **Follows a change of design.** The limit has since fallen from 3 to 2 leaders for the shared topic. Ranges between the two rates are not counted. |
| 67ecac2b, 7fc242a5 | The fault suite asks for more than one core per broker, and the endurance run has fewer clients | No throughput or latency is promised for given hardware | **Not restored**, because both need real hosts and time. No test changed, and [the failed runs](endurance.md) are recorded. Their unexplained timeouts are K20, which is open. |
| 32ce6f0c | `KafkaProducerTest` lost its predecessor that really times out | Yes | **Restored** as `reportsBatchBehindTimedOutOneAsTimedOut`, for the same and for a new epoch, at seeds 1 to 7. It checks offsets, because a new epoch's first batch is no longer stored after a timeout. Its successor now times out too, so the rule for a stored successor is checked by the two tests beside it, which fail without that rule. |
| bc0698bf | `KafkaProtocolTest`'s listing no longer exceeds the memory limit | Yes | **Restored** in the simulator, as `KafkaListingTest.listsEveryNameButOmitsPartitionsBeyondMemoryLimit`, for admin clients and consumers. It also checks the response's size. |
| 52e15566 | Its follower must answer `NOT_LEADER` only above Produce version 7 | For known libraries: yes. Others are now forwarded on purpose. | **Restored** as `KafkaProducerTest.redirectsKnownLibraryAtEveryProduceVersion`. The old test requires the right offset from a forwarded retry. |
| e789921d, daf2b9bb | `DelayedRecoveryTest` cuts more links, so that no voter forwards the seal | The cuts are only the means of delaying the seal | **As strict.** It still asserts that the seal is late. With its fix removed from `RepairPlanner.checkReplicas`, it fails on its last assertion at seeds 1 to 3. With the fix, it passes at seeds 1 to 5. |

## Still dependent on the seed

The searching case of `ShardIsolationTest` fails its precondition at 2 of 7 seeds. At seed 7, no candidate layout has a double loss. At seed 5, the first one that has
stalls 20 of 41 topics, which is K27.

`KafkaDisconnectTest.servesProducersAfterDecommissionIsCancelled` passes at seeds 1 and 2. At seed 3, the removal starts before the cancellation arrives, which is then refused.

## Changed for 0.3

- For a while, the fault suite stopped all clients before it timed its readers ([K31](bugs/k31-fault-suite-slow-reader.md)). A second review called that easier, and the original order is restored.
- With 32ce6f0c, `KafkaProducerTest.refusesRenumberedBatchWhoseCopyWasDeletedUntilStateExpires` requires the refusal of a copy after 10 minutes, and allows 25 minutes until a new batch is stored.
  The original 10 minutes are restored as `storesNewBatchTenMinutesAfterRefusalOfDeletedCopy`, which is expected to fail: that refusal is the cost of preventing the duplicate.
- `KafkaFailoverTest.servesHealthyTopicOfMixedRequestsWhileShardIsDown` once got no records from its single mixed fetch, and nine more runs did not repeat it. By the code, the
  other topic's error ends a fetch before an uncached read has finished, which is valid. The test now repeats the fetch in that case only, for at most 1.7 s, and also requires that the healthy topic has no error.
  A second review found the old test wrong and asked for that bound.
- With 40df3e24, `KafkaListenerTest` expects routes instead of an error if an unrecognized library permits topic creation. A model-run review judged that weaker. It is the cost of 7c551da3, without which
  such consumers stop their healthy topics, and belongs to K8, whose old partition count is an expected failure in `StaleRouteHintTest`.
- Two KafkaJS tests required a withheld response, which lost records. They now run with a member of an earlier release, beside cases that require the final error. That review accepted both.
- The same review accepted the rewritten `QuotaOutageTest`, whose predecessor required refusals below the quota. No case appends on both sides of a partition.
  It asked for a hard limit on the leaders in the expected failure of `LocalityTest`. A first limit, 2.2 for each seed, failed after unrelated changes, and 60 seeds showed that the
  earlier commit exceeds it too. A second model-run review rejected the next limit, 2.25 for the mean, as a replacement: it allows five times the measured excess. The original case was right, and runs again beside the expected failure.
- That review accepted the eight start times of the slow link in `QuotaOutageTest`: the first is the old case, and each has the old limit of 236 records. At seeds 1 to 4, 22 of 32 runs exceeded it, with up to 424.
  Without the shard leader's delay, none of 16 did.

A further model-run review, by a reader that made none of these changes:

| Commit | Change | Verdict |
|---|---|---|
| 7f0e3b4f | `OverloadTest` sends its 1,000 creations from twenty clients instead of one | **Lost a case; restored** as `completesCreationsThatOverflowTheQueueOfOneRouter`, with the original load. It requires refusals by the router, which the original did not check. |
| 39eb1c41 | `FullShardTest.reportsRefusedAppendsInHealth` uses one shard of 64 KiB instead of five that share 192 KiB | **As strict.** The refusal in the old layout was the bug that the commit fixed. `exceedsShareOnlyWhileFollowerHasMemory` checks the report in that layout. Both also require the setting's name, the gauge and the recovery, and the setup now fails on any refused append. |
| 832f7176 | `RingPlacementTest.keepsPairWhileFewBrokersJoin` permits a change to a pair with an added broker | **The old test was wrong, and the new one too weak; tightened.** It let all 12 pairs change, to any pair with an added broker. It now requires each pair exactly: the ring's if that names an added broker, which 3 do, and otherwise the old one. |

## Changed for 0.4

A model-run review, by a reader that made none of these changes. It compared each test's commits; only the restored case was run for it.

| Commit | Change | Verdict |
|---|---|---|
| aaf507cd, 962f9cfd | `GroupRecreationTest.acceptsReturnedOffsetsOfRegainedRange` commits under the records' ranges instead of constructed ones | **The old call was ambiguous; as strict otherwise.** Both topics had returned offset 1 of range 0, so accepting it was the loss that `refusesOffsetOfDeletedTopic` forbids. The steps and the stored offsets are unchanged. A constructed range is now also refused up to its position at a revocation, even if only the new topic had it. The changelog has the upgrade step. |
| edc7a351 | `cleanerReportsDamageInsteadOfCopyingIt` runs with little free space, as `...IfSpaceIsLow` | **Stricter.** It keeps its three assertions, and waits for the file's deletion instead of any pass. With ample space the old behavior destroyed a copy; `cleanerKeepsFileWithDamagedChunkUntilItsReplicaIsDeleted` has that case. |
| 672d4202 | `SimulatedKafkaClient` sends ApiVersions 2 instead of 0 for an unnamed library | **As strict.** Its correlation id is not 0, so the broker still sees an unnamed library, and still compares its records. With version 0, those tests would have stopped reaching the comparison. The aiokafka client keeps version 0. |
| f08a57cb | `givesUpUnknownPositionOnlyForFetchOfNewOwner` sends the fetch on the member's connection | **Stricter.** The old case required a rebalance for another connection's fetch, which was the bug. That fetch remains and must cause none, and the member's own has the old expected results. |
| 1132e86e | `GroupApiVersionsTest` sends a software name | **Lost a case; restored** as `servesUnnamedMemberOnItsGateway`. Old versions come mostly from clients without a name, which no longer ran the ten versions. |
| da070cd1 | `GroupShardOutageTest.continuesOnNextCoordinatorDuringOutage` kills the coordinator instead of draining it | **Stricter.** The assertions are unchanged. A drain must now keep the members, which `keepsMembersInDrainWithoutEntry` checks in the same outage. |
| da070cd1 | Its `keepsMemberOnActiveHolderUntilNextCoordinatorCanLoadIt` expects the move during the outage | **Lost a case; already restored** by dd7732a1, with an evicted entry. The replacement still requires the member's commit in the outage and its heartbeat afterward, without a join. |
| 5ef7ed97 | `LocalityTest.keepsEachTeamOnTwoOfNineLeadersBesideSharedTopic` is no longer expected to fail, and permits extra leaders at one of eight seeds | **Stricter in what it enforces.** The limit of 2.25 applied to the mean, and any number of seeds could exceed 2. It now applies to each seed. No test demands two leaders at every seed any more, and [that bug](bugs/shared-topic-adds-third-leader.md) is still open. |
| 5e3dc347 | `StateMemoryTest` became `MemoryLimitsTest` | **As strict.** It has the same three rows, byte counts and results, and twelve more rows. |
| 5e3dc347 | `FullShardTest`, `LeaderMemoryTest`, `SharedCapacityTest` and `UnverifiedCopyTest` add their bytes to the `MemoryTree` instead of a gauge | **As strict.** Both calls add a source to the real usage. The amounts, timing and assertions are unchanged. |

The same reader changed two cases of `ClientLimitationsAcceptance`, whose triggers no longer worked behind a gateway. Their assertions are unchanged, and nobody else has reviewed them.

- `kafkaPythonIteratorRepeatsRecordsAtLeaderChange` moved the range's leader, which that client no longer sees. It now moves the client away from the broker of its delayed fetch.
- `kafkaJsRetryOfKeylessRecordIsStoredTwice` withheld the first response for good, and with it the retry's on the same connection. It now releases both once the retry has been sent.

A last model-run review, by a reader that made none of these changes. The restored and tightened cases pass at seeds 1 to 3, and nobody else has reviewed them.

| Commit | Change | Verdict |
|---|---|---|
| 9a340194 | `GatewayGroupTest` replaces `ForwardedCommitTest` | **Lost cases; restored.** No member had its former coordinator as its gateway, no delayed commit went to the gateway of an earlier join, and none was the first request at the next coordinator. Today's code passes 5 of the 9 old cases unchanged. Two more now get a closed connection instead of an error, and two changed with the gateway's rules for leaving, which have their own cases. |
| 9a340194 | `StaleReadTest` lost three cases that required `OFFSET_OUT_OF_RANGE` in a recreated topic, and an expected failure | **Weaker, with the behavior.** The reset is gone, as the changelog says, and cannot hold together with `servesSeekIntoLastReadOfDeletedTopic`, which now passes. The remaining case had changed from librdkafka to Java. **Restored** for both, and it now also forbids records. |
| 4c8b2cf8 | `KafkaDisconnectTest` expects refusals instead of stored batches during a drain | **Follows the design; tightened.** The decommission's case ended at any error, and now requires `NOT_LEADER_OR_FOLLOWER`. The queued sends had fallen from ten to four, and are ten again. |
| 4c8b2cf8, cd94422a | `KafkaJsProducerTest` expects retriable errors instead of final ones or a wait | **As strict for the new design.** It checks the stored values after a retry, and two expected failures now pass in a changed form. The deleted case needed brokers of two releases. |
| cd94422a, e3da16d9 | `SecondInitializationTest.admitsNewBrokerOnceClusterHasId` replaces `...WhileClusterHasNoId` | **Too weak; restored.** It had lost the stopped member, the limit of 20 s, and the check that every broker gives segments to all four. |
| 081582d5 | `ShardOutageRefusalTest` accepts a lookup while three voters' disks hang | **Right, since a read index needs no write; tightened.** Such a lookup must now return exactly the routes from before the fault. |
| 394ad376 | `IdleGroupCheck` requires a move in each phase | **Stricter; tightened.** Two failed descriptions were equal, and so counted as an undisturbed group. It passed with 500 groups, while three brokers were paused in turn for 3, 4.2 and 5 s. |
| 375f812e | `TenantOnboardingTest` waits for equal policy versions instead of 2 s | **Weaker only in time; not restored.** All results are still asserted at the first attempt. `StoredPolicyTest` has the 2 s, for quotas, and `SecurityReloadTest` the time of a file. No test has them for a stored user on real processes. |
| ae3325e5 | `reportsRangeOfMissingBrokersWhateverGossipSays` replaces the test of the suspected brokers' list | **Stricter.** The old one checked a field that is gone. The new one checks the recovery's answer, also before any suspicion. |
| 015d9508 | `SnapshotFuzzTest` accepts any `RuntimeException` or `AssertionError` | **Right.** Every caller catches both: `ShardReplica`, `SnapshotDecoder`, `ChildFounder`, `RecoveryWorker` and the replay of a log for the health. It does not run commands on a damaged state that decodes. |
| 015d9508, 50b22d64 | The fuzz tests share a base class, and `LinkFuzzTest` takes the replication entries | **Stricter.** All assertions remain, the check follows after 60 s instead of 10 s, and the entries reach an open slot. |
| 3612a84c | `AppendSchedulerTest`'s fourth tenant beside three equal ones sends a tenth of their rate instead of almost nothing | **Follows the design.** `limitsEqualTeamsBesideLightOne` has the old load, with the opposite result. |
| 400004e0 | `hidesOpenVersion1TransactionThatLosesItsFirstBatch` no longer expects a committed transaction whose marker an unclean seal lost | **Weaker, with the behavior.** Version 1 now hides it, as version 2 does, which [transactions](../docs/using/transactions.md) states. |
| 400004e0 | The cases of `BEGIN` and of ambiguous numbers are deleted, two late batches use version 2, and a version 1 batch is accepted after a gap | **Follows the design.** `Version1NumberTest` has the late additions and batches of version 1. The cases with a gap still require that aborted records stay hidden. |
| 870a319d | `LoginDuringOutageTest` admits the files' users only with a second shard or after a recovery | **Stricter in refusals, and weaker in availability,** with the behavior. Old disks alone must no longer admit anyone. |
| b8203710, df76ad41, 0e43251c, e827bc29 | Tests use the new split, the product's own methods, or shared fixtures | **As strict.** Loads and assertions are unchanged. |

## Changes since 469efa50

This is the model-run review of each changed existing test, by a reader that made none of the changes. Nobody else has reviewed the restored cases.

| Change | Verdict |
|---|---|
| `ShardOutageClientsTest.refusesCommitRetryablyWhileRebalanceWouldLosePosition` commits offset 0 instead of 1 | **Hid a new bug; fe09361e is reverted,** which restores the old case. The commit of 1 was finally refused, but offset 1 was stored after the outage. An `earliest` member that commits before it processes would have skipped the earlier record. |
| `TransactionRecoveryTest.keepsCommitWithoutMarkerThatOnlyTwoRecoveredAcceptorsHad` is the new expected failure | **Showed nothing; repaired.** Its setup threw `NoSuchElementException` before any recovery. Now only the last assertion may fail, and it does at seeds 1 to 12, where the committed transaction is open again. |
| Its `keepsCommitThatOnlyTwoRecoveredAcceptorsHad` writes after the kills | **Narrower, and enforced now.** The old order passes at seed 1, but the seed decides whether a marker exists. The two cases cover both. |
| `GroupListingTest` accepts one retryable refusal after a crash | **Weaker, since the old test was wrong; tightened.** It required all brokers to learn of a death at once, although one that only suspects it refuses by design. Only such a broker may now refuse, and it must answer after 100 ms instead of 1 s. Seeds 1 to 12 pass. |
| `GroupShardOutageTest.restoresNoMemberThatLeftDuringOutage` lets further shards stop | **As strict; tightened.** No set of victims existed for the old setup. It again requires that the topic is off the marker's shard, and that this shard stops only in its own case. |
| `IdleProducerOutageTest` selects a second topic without a replica on the paused voters | **As strict.** In the failed run, that topic had lost its leader, a follower and its shard, so no append was promised. |
| `ForwardOrderGuardTest` answers its batch, and has a pending one instead of endless commits | **Follows the fix; lost a case; restored** as `delaysAppendWhileResponsesContinue`. |
| `ProducerCoreTest` requires that no lookup after an unanswered one is deferrable | **Follows the design.** The check of a lookup after three idle minutes was lost, and is **restored**. |
| `RecoveryEvidenceTest.revivesNoTopicThatWasDeletedAfterBackup` waits 1 s after the deletion | **Weaker without need; restored** as `revivesNoTopicThatWasDeletedRightBeforeLossOfShard`, which passes at seeds 1 to 12. |
| `RequestFuzzTest` addresses every shard | **Stricter.** More operations reach a state machine, which found a bug. The removed message type no longer exists. |
| `RelayTest.keepsRelayWhileShardElectsLeader` searches for a seed | **As strict.** The search tests only the old precondition, before the fault. |
| `DataDamageTest` waits 6 s for the recovered sector | **Later, but stricter.** The old expected failure let no time pass. The records are now read too, also across restarts. |
| `ShardRecoveryTest` and `RecoveryEvidenceTest` delete the topic logs, and `ShardBackupCommandTest` requires the real name | **As strict, and stricter.** The deletion keeps the unnamed topics that their assertions check. |
| `WarmUpTest` expects a warm-up with security or one core | **Follows the design.** It now requires that the secured warm-up refuses other clients. No test checks that `BrokerMain` selects it. |
| `IdleLinkTest` expects 1,200 frames instead of 1,400, from 2 s later | **Stricter,** apart from those 2 s. |
| `OpenTransactionTest`, `FailoverCostTest`, `ScenarioCommandTest`, and tests that follow a changed signature | **Stricter or unchanged.** They only lose an expected failure, or gain assertions or arguments. |

## `ShardRecoveryCommandTest` in 0.5

`sealsRangeWhoseReplicasAreAllDeclaredLost` failed in 2 of 14 runs. It kills three voters right after a lookup, and relied on that lookup to tell the other two that the segment's opening was committed. A ReadIndex round now reaches only a quorum,
so they learn that from the next heartbeat or entry. The recovery then rightly left a gap, and reported it, instead of sealing the segment. The setup now commits one more entry; the assertions are unchanged.
Sending the round to every follower whose commit index is behind would also restore the old behavior, and was not built.
