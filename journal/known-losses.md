# Ending the list of known losses

## Problem

The README of 0.3 listed 36 losses and wrong answers, and model-run checks of 2d039fad found 21 more. The list grew with each fix. Where two histories gave the broker the same bytes,
a rule guessed which one it was, and six rows were side effects of such rules.

## Decision

| Option | Outcome |
|---|---|
| One more rule per row, as in 0.3 | Rejected: that is how the list grew. |
| Call every row that involves a Kafka client a client bug | Rejected: on Kafka, static and KIP-848 members skipped nothing at a coordinator crash, and a valid seek worked. |
| Replace the mechanisms behind Seglog's own rows, and run the others on Kafka 4.4 | Chosen. |

The replacements are [confirmed changes](late-changes.md), [no mixed clusters](no-mixed-clusters.md), [members in shards](group-state-in-shards.md), [stored starts](start-positions.md),
the [gateway](kafka-gateway.md) with its [producers](gateway-produce.md), [shard recovery](shard-recovery.md) and the [memory tree](memory-tree.md). Each file also has its independent check.

## The 36 rows of 0.3

L is the README's table of losses, and W that of wrong answers, in their order. "Shared" rows name their test in `ClientLimitationsAcceptance`, which runs on Kafka and on Seglog.

| Row | Case | State | Test, or why no broker can prevent it |
|---|---|---|---|
| L1 | A Kafka topic change delayed in the network | Fixed for outages of 5 s or more; otherwise shared | `NetworkOutageTest`; `deleteThatProxyDelaysRemovesRecreatedTopic`. The late request equals a new one, and librdkafka does not repeat a refused call. |
| L2 | The same in a short pause | Shared | `deleteInShortBrokerPauseRemovesRecreatedTopic`. Refusing after every short pause would fail valid calls. |
| L3 | A delayed offset reset | As L1 | `NetworkOutageTest`; `offsetResetThatProxyDelaysReplacesLaterCommit` |
| L4 | KafkaJS omits a part of a send | Fixed | `GatewayProduceTest`; kills lost 182 records on 0.3, and none now |
| L5 | KafkaJS sends to a partition that its metadata lacks | Shared | `kafkaJsOmitsRecordsForPartitionThatItsMetadataLacks`. No request is sent. |
| L6 | KafkaJS loss beside old brokers | Removed with mixed clusters | `EarlierReleaseTest` |
| L7 | An equal send after exhausted retries | Shared | `kafkaJsSendThatEqualsFailedOneGetsItsOffset`. It equals a retry. |
| L8 | Sequence reuse beside old brokers | Removed with mixed clusters | `EarlierReleaseTest` |
| L9 | Two clusters of 0.1 merge | Fixed | `SecondInitializationTest` |
| L10 | An undetected restore of a torn backup | Limit, with `--restored` | `TornCopyTest`. An overwrite that keeps all attributes leaves no evidence, and reading everything at each start costs hours. |
| L11 | A shard stays down for good | Fixed by `shard recover` | `recoversAfterJournalsOfTwoOfThreeVotersAreDamaged` |
| L12 | An `acks=0` request crosses the reset | Limit | The client reads nothing, and a write that its kernel accepts counts as sent. |
| L13 | An `acks=0` batch is dropped | Overload case fixed; otherwise a limit | `OverloadedForwardingTest`. Memory for retries is finite, and the client cannot be told. |
| L14 | The stop of an old broker loses `acks=0` records | Removed with mixed clusters | The one stop for the upgrade still runs the old code, and `acks=0` promises nothing. |
| L15 | `seal-unclean` on an old survivor | Removed with mixed clusters | `EarlierReleaseTest` |
| W1 | A position survives a recreation | Shared | `kafkaPythonKeepsItsOffsetInRecreatedTopic`. The fetch equals a valid seek, which was W2. |
| W2 | A valid seek is refused | Fixed | `StaleReadTest` |
| W3 | `latest` skips in a shard outage | Fixed unless a member joins or leaves; then shared for a new owner, and a limit for an eager member | `ShardOutageClientsTest`; `latestSuccessorSkipsRecordsWhileOffsetsAreUnavailable`; [the argument](start-positions.md) |
| W4 | `latest` skips after a new join | Fixed for coordinator changes and KafkaJS; an ordinary rebalance is shared | `StoredMembersTest`, `ListedStartTest`; `latestMemberSkipsRecordsAtRebalanceBeforeItsFirstCommit`. No request has the policy. |
| W5 | librdkafka finds a topic late | Shared | `librdkafkaGroupSkipsFirstRecordsOfCreatedTopic`. Its join omits the absent topic. |
| W6 | A removed KIP-848 member commits | Fixed for a deleted topic's id; otherwise shared | `removedJavaMemberCommitsToRecreatedTopic`. It equals the commit of a consumer with manual assignment. |
| W7 | A native commit lands in a recreated topic | Fixed | `GroupRecreationTest` |
| W8 | A KafkaJS retry is stored twice | Shared | `kafkaJsRetryOfKeylessRecordIsStoredTwice`. The retry is a new batch of another partition. |
| W9 | KafkaJS duplicates at a stop | Fixed | `KafkaDisconnectTest` |
| W10 | Duplicates beside brokers of 0.1 | Removed with mixed clusters | `EarlierReleaseTest` |
| W11 | `acks=0` reordering | Limit | The batches have no sequence, and the earlier one may still be in the network. |
| W12 | Races in two consumers | Shared | `kafkaPythonIteratorRepeatsRecordsAtLeaderChange`, `javaConsumerProtocolThrowsFromPollAtLeaderChange`. Every response is right. |
| W13 | A join removes a live member | Fixed | `DiscardedMemberIdTest` |
| W14 | An old partition count in an outage | Limit | Without a quorum, routes are stale or absent, and G4 keeps appends running. |
| W15 | Deleted topics are listed | Fixed; a deletion in the last seconds before the outage is a limit, as W14 | `PatternOutageTest` |
| W16 | A KafkaJS send recreates its topic | Fixed | `KafkaJsProducerTest` |
| W17 | An old config at a cut-off leader | Limit | Either the change waits for that leader, or every leader stops when it cannot reach its shard. |
| W18 | Native `LATEST` reads from the start | Fixed | `GroupStartOffsetTest`, `LatestStartTest` |
| W19 | Stale `groups.hints` | Fixed | `ReturningCoordinatorTest` |
| W20 | A paused broker resumes after its copy ran | Fixed | `ChangedAddressTest` |
| W21 | `declare-lost` beside old brokers | Removed with mixed clusters | `EarlierReleaseTest` |

## The later finds on 2d039fad

| Case | State | Test |
|---|---|---|
| A timed-out native alter runs late | Fixed | `LateNativeChangeTest` |
| Topic churn exhausts the heap | Fixed | `TopicChurnMemoryTest`, `HeapAccountingTest` |
| A shard without its majority blocks operations | Fixed | `ShardRecoveryFaultTest` |
| A kill loses a part of a KafkaJS send | Fixed | As L4 |
| A coordinator crash skips `latest` records | Fixed | `StoredMembersTest` |
| A shard outage or an added broker makes KafkaJS skip (two cases) | Fixed | `ListedStartTest` |
| A seek in a recreated topic skips | Fixed | As W2 |
| A native commit lands in a recreated topic | Fixed | As W7 |
| A null config value resets the retention | Fixed | `KafkaTopicChangeTest` |
| `1M` means a minute | Fixed | `SettingsTest` |
| A Fetch without a wait is empty | Fixed | `GatewayFetchTest` |
| One invalid record fails ten | Fixed | `GatewayProduceTest` |
| Invalid LZ4 and zstd frames are stored | Fixed | `PortablePayloadsTest` |
| An idle disk that fails writes counts as healthy | Fixed | `IdleDiskFailureTest` |
| The migration guide copies aborted records | Fixed | `MirrorMakerAcceptance` |
| A seek with leader epoch 0 restarts at 0 | Fixed | `JavaClientsTest`, `reportsNoDeletedEpochsForNewName` |
| `400Mb` means megabytes | Fixed | `SettingsTest` |
| A no-break space or `;` joins a path | Fixed | `SettingsTest` |
| Quotes or commas join a group rule's name | Fixed | `AccessControlTest` |
| The first quota refusal has a wrong size | Fixed | `StorageQuotaTest` |

## Wrong guesses

- **W6 looked shared, by reading.** On Kafka, the commit timed out instead: Java 4.4 sends the topic id in OffsetCommit 10, which Seglog did not offer. Only a member whose metadata has the new id is accepted on both.
- **L2 did not show on Kafka at first.** The client had to connect to the paused broker, and timed out before it sent the request. The test now connects first.
- **The migration test had passed by luck.** With the aborted transaction added, a broker kill duplicated 715 of 90,000 records, because Connect turns idempotence off. The guide now turns it on.
- **Stripping a no-break space looked like the clean result.** A broker of 0.3 may already keep its data under such a path, and would then start on an empty directory. It is refused instead.

## Cost

`seglog bench --brokers 6 --cores-per-broker 2 --workload few-topics --rate 100000 --warmup 10s --duration 10s [--kafka]` ran on 2d039fad and 2d9e7b4d alternately, on a 32-core AMD EPYC virtual machine.
Other tenants took 6 to 16 cores during the first two rounds, so only the third compares the versions. It shows no cost in CPU time or p99. No run had a failed or wrong record.

| Client | Figure | 0.3 | 0.4 |
|---|---|---|---|
| Native | Broker CPU per record, µs | 50.3; 33.9; 43.1 | 44.4; 47.6; 42.7 |
| Native | Acknowledgement p99, ms | 38; 158; 9.3 | 29; 20; 10.4 |
| Kafka's Java client | Broker CPU per record, µs | 45.5; 48.6; 48.0 | 36.3; 46.0; 46.9 |
| Kafka's Java client | Acknowledgement p99, ms | 78; 34; 20.4 | 238; 88; 20.1 |

The files above have the costs of the gateway, of group moves and of confirmed changes.

## The reproductions

On 382eb3d6, the 15 scripts of the later finds passed on real processes. On 2d9e7b4d, so did 96 of the 98 scripts of bugs that 0.3 had fixed. Two no longer fit:

| Script | Why | Replacement |
|---|---|---|
| `operator-upgrade-blocks-voter-replacement` | It runs two releases in one cluster. | The last phase of `dev/check-upgrade 0.1` |
| `topic-reused-id-reads-deleted-records` | Its hand-written native client answers no `PING`, so each of its creates waits 2 s and is refused. | The same script passes with two more lines that answer. `TopicIdChoiceTest` is unchanged. |
