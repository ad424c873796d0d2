# The known defects of release 0.1, and their tests

A test counts only if it was seen to fail. "Reproduction" means that it was written against release 0.1 and failed there. "Reverted" means that the fix was removed
again, and the test then failed. The second kind was needed because several fixes had been written before their tests.

| Defect | Test | Seen failing |
|---|---|---|
| A second initialization deleted replicas | `SecondInitializationTest` | Reproduction |
| Unmounted volumes were excluded for good, also on six brokers | `UnmountedVolumeTest.remountingRestoresEverything`, `replacedDisksHealWithoutOperator` | Reproduction |
| A wrong clock expired new records | `UnconfirmedClockTest` | Reproduction |
| An oversized seal was retried for ever | `ProducerChurnTest`, `DeduplicationTest.replacesRefusedSealOnceItsProducersAreIdle` | Reproduction, since rewritten for the larger limit |
| A damaged leader copy hid a batch | `DamagedActiveSegmentTest.readsBatchThatIsDamagedOnlyOnLeader` | Reproduction |
| A lost replica and a full follower blocked a range | `FullFollowerRecoveryTest` | Reproduction |
| `seal-unclean` chose a damaged replica | `DamagedActiveSegmentTest.sealsUncleanlyWithOneDamagedAndOneLostReplica` | Reproduction |
| `seal-unclean` dropped a segment without an intact replica | `DamagedActiveSegmentTest.keepsEveryReadableBatchWhenNoReplicaIsIntact` | Reverted, 5 of 5 cases |
| Consumers skipped records after an unclean seal | `PositionAfterUncleanSealTest`; real clients in `UncleanSealClientsTest` | With the gap off, 4 of 4 cases |
| Torn journal sectors, and bad sectors | `ShardDiskFaultTest`, `DataDamageTest` | Reverted, 7 and 4 cases |
| Duplicates of Kafka producers, and searches that caused a livelock | `KafkaProducerTest.refusesBatchThatOvertakesUnansweredOnes`, `refusesRenumbered…`, `storesEqualRecordsAfterAcknowledgementWithoutReadingLog` | Reverted. The livelock itself failed the audit: [kafka-producer-epochs.md](kafka-producer-epochs.md) |
| An acknowledgement without an offset | `PromiseCheckerTest.detectsAcknowledgementWithoutOffset`, and the audit | The test covers only the check. The cause was overtaking; librdkafka can still report none by itself. |
| `acks=0` lost records in a move | `KafkaFailoverTest.storesEveryUnacknowledgedRecordAcrossPlannedMoves` | Reproduction |
| A commit with leader epoch 0 restarted the consumer | `KafkaOffsetsTest.reportsOnlyLeaderEpochThatRecordCanHave` | Reverted |
| Lowered retention expired nothing | `RetentionMarginTest` | Reverted, 2 of 2 cases |
| `UNKNOWN_PRODUCER_ID` after the state expired | `KafkaProducerTest.continuesSequenceAfterStateExpiresWithoutLosingPredecessor` | Reverted |
| A commit with an absent partition, or to a recreated topic | `KafkaOffsetsTest.storesExistingPartitions…`, `storesPipelinedCommits…` | Reverted |
| Concatenated snappy streams | `BatchValidatorTest.acceptsConcatenatedSnappyStreams` | Reverted |
| A fetch or a first commit was overtaken | `KafkaOffsetsTest.ordersFetchAfterAdmittedCommitOfRemovedMember`, `ExternalCommitTest.refusesOvertakenFirstCommitOfOtherLibrary` | Reverted |
| `group reset` timed out on a secured cluster | `GroupClientsTest.resetsAndDeletesOffsets` | Reverted |
| Lag omitted ranges | `KafkaOffsetsTest.countsRetainedRecordsOfUncommittedRangeAsLag` | Reverted |
| Partitions were listed as under their minimum ISR | `KafkaToolsTest.managesTopics` | Reverted |
| `cluster status` exited with 0 | `ClusterStatusTest` | Reverted |
| `data.dir=a,b` | `BrokerConfigTest.refusesListOfDataDirectories` | Reverted |
| The console showed stale or partial state as healthy | `ConsoleTest` | Reverted as a whole, so it failed at its first check |
| Seed 3010150 | `DatacenterOutageTest.doesNotReportHealthRightAfterVoterHasLostPower` | Reverted, 2 of 3 cases |
| 20 stalled ranges, and 64 unrepaired segments | `DelayedRecoveryTest`, `KafkaCatchUpTest` | Reproductions of the symptoms; no log of the original runs survived: [recovery-faults.md](recovery-faults.md) |

## What the guarantees say

| Statement in `docs/guarantees.md` | Test |
|---|---|
| An idempotent producer's record is stored once or not at all, except for a retry under a new producer id or after its state has expired | `KafkaProducerTest`, and the audit |
| A five-voter shard waits for an absent voter after all have restarted, and `declare-lost` ends the wait | `UnmountedVolumeTest.declareLostEndsWaitOfFiveVotersAfterAllRestarted` |

## Two tests that had become weaker

`RecoveryWindowTest` had lost the case in which a follower's window is at its minimum of 24, which now needs many failed brokers. `ProducerTableTest` had lost its bound on the size of
16,384 entries. Both are back, beside the newer cases.
