# Losses that stay, and the histories behind them

## Problem

That Kafka shares a loss does not show that Seglog must. For each remaining case, this page gives two histories in which a broker has the same evidence and must answer differently, or the attempt that failed.

## Operators

| Case | The harmful history | The valid one with the same evidence | Test |
|---|---|---|---|
| `declare-lost` in a long partition | Brokers are cut off one by one, the shards replace them, and the operator excludes one. | Their hosts lose power one by one. Both are silent to every broker that the command reaches, and a refusal would leave a dead host unrepairable. The command now at least keeps [a last copy](bugs/declare-lost-excludes-last-copy.md). | `MinorityExclusionTest.refusesExclusionOnMinorityWhoseShardsHaveReplacedTarget`, against `excludesOneOfMostBrokersAfterShardsHaveReplacedThem` |
| A broker of 0.1 without a plan adopts another cluster's id | It was added to cluster A, has gossiped with B under 0.1, and B contacts it first. | It was added to B. Release 0.1 stored no more than both clusters' members. Its segments prove nothing, since their topics may have been deleted while it was down. Deriving the id from the plan [was rejected](no-mixed-clusters.md). | `InitializationTest.refusesKnownBrokerOfOtherClusterWithoutLocalPlan` |

## Late changes

| Case | The harmful history | The valid one with the same evidence | Test |
|---|---|---|---|
| A Kafka topic change behind a proxy, a short outage or a short pause | A deletion times out, the topic is recreated, and the request arrives. | The client sends that deletion after the recreation. The bytes and their arrival times are equal, and a Kafka client answers no ping. Four [TCP-level attempts](late-changes.md#kafka-changes) caught only outages of 5 s or more. | `LateChangeInvariantTest`, `PausedBrokerBacklogTest` |
| A native change within its lease | A call of a client before 0.4 ends, or a current client exits, just after its confirmation. Another client then changes the topic. | The first call still waits, and the two are concurrent. Refusing both [starved distant clients](late-changes.md#bursts-of-alters) at three of four seeds, when commit 64fb7a1d removed the long lease. | `LateNativeChangeTest.keepsChangeThatFollowsShortLastAttemptWithinLease` |

## Producers

| Case | The harmful history | The valid one with the same evidence | Test |
|---|---|---|---|
| A KafkaJS send equals a failed one | The application gives up, and sends equal records. KafkaJS reuses the sequence. | KafkaJS retries the first send. Storing it would duplicate each retry, and refusing it would fail each one. | `KafkaJsSequenceReuseTest.storesOrRefusesEqualSendAfterUnansweredSend` |
| A KafkaJS retry whose sequence another send has taken | The retry comes under a new sequence, after the memory of the displaced batch has ended. | The application sends those records again. Only unbounded, replicated memory of every displaced batch could refuse both. | `KafkaJsSequenceReuseTest.refusesRetryOfDisplacedBatchAfterAnotherLeaderChange`, `refusesRetryAfterIgnoredNonRetriableError` |
| KafkaJS repeats a keyless record, or a request's stored part without idempotence | The retry is a new batch: of another partition, or without a sequence. | The application sends an equal record twice. | `ClientLimitationsAcceptance` |
| A retry after 10 idle minutes at a memory limit | The range has evicted the producer, whose retry has sequence 0 or gets it with its next epoch. | A new producer sends its first batch. Keeping every producer instead refuses all new ones for a day, and refusing old timestamps fails every backfill. | `ForgottenProducerTest.storesRetryOnceAfterMinimumRetention` |
| `acks=0` at a stop or a long outage | A request crosses the connection's reset, or outlasts the memory for retries. | The producer sent nothing more, or the range never returns. No response exists that could tell it. | `KafkaForwardingTest.storesLastBatchOfProducerThatIgnoresEndOfStream` |
| `acks=0` at a change of brokers | The earlier batch is still in the network when the later one arrives. | There is no earlier batch. Neither has a sequence. | `KafkaForwardingTest.keepsOrderOfProducerWithoutAcknowledgementsThatChangesBrokers` |

## Inside a client

In each of these, the broker's requests equal those of a correct run. `ClientLimitationsAcceptance` shows the first three with the real clients.

| Case | The valid history with the same requests |
|---|---|
| KafkaJS omits records for a partition that its metadata lacks | The application sent no such records. |
| librdkafka 2.0.2's batch `consume()` drops records at a rebalance | The application processed the fetched records, and committed their end. The [measured loss](start-positions.md#batch-consume-in-librdkafka) equals that on Kafka. |
| kafka-python's iterator repeats records, and Java's `poll` throws, at a leader change | The application seeks back, or its `poll` returns. Only a leader that never changes would avoid it. |
| sarama 1.22 keeps dialing a crashed coordinator | The member has exited: no running broker gets a request. It has no test, which [could only time out](eased-tests.md). |
