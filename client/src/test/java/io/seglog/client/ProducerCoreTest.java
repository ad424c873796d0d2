package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.rpc.RpcChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProducerCoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Map<Long, Result<Long>> resultsById = new TreeMap<>();
  private ScriptedCluster cluster;
  private ProducerCore producer;
  private long sentCount;

  static LongStream generateSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void storesRecordsOnceAndInOrderUnderRandomFailures(long seed) throws IOException {
    startProducer(
        seed, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofMillis(50 + 10 * seed)));
    var random = new Random(seed);
    cluster.appendScript = append -> injectRandomFailure(append, random);
    for (int i = 0; i < 1000; i++) {
      sendRecord(ScriptedCluster.TOPIC, 10);
      cluster.simulator.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
    }
    awaitResults();
    cluster.appendScript = ScriptedCluster.Append::commitBatch;
    cluster.simulator.runFor(Duration.ofSeconds(5));
    long lastId = sendAndAwait();

    List<Long> storedIds = cluster.readTimestamps();
    assertThat(storedIds).isSorted().doesNotHaveDuplicates().endsWith(lastId);
    resultsById.forEach((id, result) -> {
      if (result.isSuccess()) {
        assertThat(storedIds.get(result.getValue().intValue())).isEqualTo(id);
      } else if (!Failures.isOutcomeUnknown(result.getFailure())) {
        assertThat(Collections.binarySearch(storedIds, id)).as("index of id=%d", id).isNegative();
      }
    });
  }

  @Test
  void splitsBatchesAfterMaxMessageBytesIsLowered() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT.withBatchBytes(32 << 10));
    sendAndAwait();
    cluster.maxBatchBytes = 2000;
    for (int i = 1; i < 3000; i++) {
      sendRecord(ScriptedCluster.TOPIC, i == 100 ? 2500 : 100);
    }
    awaitResults();

    assertThat(cluster.readTimestamps())
        .isEqualTo(LongStream.range(0, 3000).filter(id -> id != 100).boxed().toList());
    assertThat(resultsById.remove(100L).getFailure().getCode())
        .isEqualTo(ErrorCode.BATCH_TOO_LARGE);
    assertThat(resultsById.values()).allMatch(Result::isSuccess);
  }

  @ParameterizedTest(name = "deliveryTimeoutSeconds={0}")
  @ValueSource(ints = {1, 120})
  void appendsInOrderAfterIdlePeriodWhileShardIsUnavailable(int deliveryTimeoutSeconds)
      throws IOException {
    startProducer(
        1, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(deliveryTimeoutSeconds)));
    sendAndAwait();
    cluster.simulator.runFor(Duration.ofMinutes(3));
    cluster.shardAvailable = false;
    sendRecord(ProducerRecord.of(ScriptedCluster.TOPIC, new byte[1], new byte[1]));
    sendRecord(ScriptedCluster.TOPIC, 10);
    cluster.simulator.runFor(Duration.ofSeconds(4));

    assertThat(cluster.readTimestamps()).containsExactly(0L, 1L, 2L);
  }

  /** After an election, a deferrable lookup would wait behind those of all consumers. */
  @Test
  void keepsPriorityOfLookupThatFollowsUnansweredOne() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    cluster.shardAvailable = false;
    sendRecord(ScriptedCluster.TOPIC, 10);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    cluster.shardAvailable = true;
    awaitResults();

    assertThat(cluster.operations).hasSizeGreaterThan(1).noneMatch(each -> each.getDeferrable());

    cluster.simulator.runFor(Duration.ofMinutes(3));
    sendAndAwait();
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.operations.getLast().getDeferrable()).isFalse();
  }

  @Test
  void keyedRecordOfTopicInUseWaitsForNoLookup() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    sendAndAwait();
    for (int round = 0; round < 10; round++) {
      cluster.simulator.runFor(Duration.ofSeconds(45));
      cluster.shardAvailable = false;
      long id = sendRecord(ProducerRecord.of(ScriptedCluster.TOPIC, new byte[1], new byte[1]));
      cluster.simulator.runFor(Duration.ofMillis(100));
      cluster.shardAvailable = true;

      assertThat(resultsById).containsKey(id);
    }
  }

  @Test
  void repeatsFailedLookupAtLimitedRateUntilClosed() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    sendAndAwait();
    cluster.shardAvailable = false;
    cluster.simulator.runFor(Duration.ofSeconds(61));
    for (int i = 0; i < 500; i++) {
      sendAndAwait();
      cluster.simulator.runFor(Duration.ofMillis(100));
    }
    assertThat(cluster.operations.size()).isBetween(30, 200);

    producer.close();
    cluster.simulator.runFor(Duration.ofSeconds(3));
    cluster.operations.clear();
    cluster.simulator.runFor(Duration.ofMinutes(1));
    assertThat(cluster.operations).isEmpty();
  }

  @Test
  void unknownRangeDoesNotBlockOthersWhileShardIsUnavailable() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    sendAndAwait();
    cluster.shardAvailable = false;
    var keyedRecord = ProducerRecord.of(ScriptedCluster.TOPIC, new byte[1], new byte[1]);
    long unknownRangeId = sendRecord(keyedRecord.withRangeIndex(1));
    sendRecord(keyedRecord);
    cluster.simulator.runFor(Duration.ofMillis(100));
    assertThat(cluster.readTimestamps()).containsExactly(0L, 2L);

    cluster.shardAvailable = true;
    awaitResults();
    assertThat(resultsById.get(unknownRangeId).getFailure().getCode())
        .isEqualTo(ErrorCode.UNKNOWN_RANGE);
  }

  @Test
  void storesValidRecordsIfConnectionClosesAfterRefusalOfEarlierBatch() throws IOException {
    sendInvalidBatchAndDisconnect(/* refusalArrives= */ true);

    assertThat(cluster.readTimestamps()).containsExactly(1L, 2L);
    assertThat(resultsById.remove(0L).getFailure().getCode()).isEqualTo(ErrorCode.INVALID_BATCH);
    assertThat(resultsById.values()).allMatch(Result::isSuccess);
  }

  @Test
  @ExpectedToFail(
      value = "delayed copies of the refused batch and of its successors could still be stored",
      withExceptions = AssertionError.class)
  void storesValidRecordsIfRefusalOfEarlierBatchIsLost() throws IOException {
    sendInvalidBatchAndDisconnect(/* refusalArrives= */ false);

    assertThat(cluster.readTimestamps()).contains(2L);
  }

  @Test
  void keepsAtMostFiveBatchesInFlight() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT.withBatchBytes(1));
    List<ScriptedCluster.Append> appends = new ArrayList<>();
    cluster.appendScript = appends::add;
    for (int i = 0; i < 20; i++) {
      sendRecord(ScriptedCluster.TOPIC, 10);
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));
    Result<Long> firstResult = appends.getFirst().storeBatch();
    appends.get(1).commitBatch();
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(appends).hasSize(5);

    appends.getFirst().sendReply(firstResult);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(appends).hasSize(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksFollowerWithoutLookupWhenLeaderFails(boolean silent) throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    sendAndAwait();
    if (silent) {
      cluster.simulator.getNetwork().isolateHost("broker0");
    } else {
      cluster.machines.getFirst().killProcess();
    }
    long id = sendRecord(ScriptedCluster.TOPIC, 10);
    cluster.simulator.runFor(Duration.ofMillis(silent ? 750 : 50));

    assertThat(resultsById.get(id).getValue()).isEqualTo(1);
    assertThat(cluster.lookupCount).isEqualTo(1);
  }

  @Test
  void asksFollowerWhenLeaderCannotReachShard() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    cluster.appendScript =
        append ->
            append.sendReply(
                append.brokerId == 0
                    ? Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "the broker is cut off")
                    : append.storeBatch());
    long id = sendRecord(ScriptedCluster.TOPIC, 10);
    cluster.simulator.runFor(Duration.ofMillis(50));

    assertThat(resultsById).containsKey(id);
    assertThat(resultsById.get(id).getValue()).isZero();
  }

  @Test
  void asksFollowerFirstAfterLeaderHasReturned() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    cluster.routeCount = 4;
    List<Integer> brokerIds = new ArrayList<>();
    cluster.appendScript =
        append -> {
          brokerIds.add(append.brokerId);
          append.sendReply(Result.ofValue(0L));
        };
    appendToRange(0, Duration.ofSeconds(1));
    cluster.simulator.getNetwork().isolateHost("broker0");
    appendToRange(1, Duration.ofSeconds(5));
    cluster.simulator.getNetwork().healPartitions();
    appendToRange(2, Duration.ofSeconds(10));
    brokerIds.clear();
    cluster.appendScript =
        append -> {
          brokerIds.add(append.brokerId);
          append.sendReply(
              append.brokerId == 0
                  ? Result.ofValue(0L)
                  : Result.ofFailure(ErrorCode.NOT_LEADER, "broker 0 still leads the range"));
        };
    appendToRange(0, Duration.ofSeconds(1));

    assertThat(brokerIds).hasSize(2).endsWith(0);
    assertThat(brokerIds.getFirst()).isNotZero();
  }

  @Test
  void keepsConnectionThatBackpressureHasPaused() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    List<RpcChannel> channels = new ArrayList<>();
    cluster.appendScript =
        append -> {
          channels.add(append.channel);
          append.commitBatch();
          append.channel.pauseReading();
          cluster.simulator.schedule(Duration.ofSeconds(10), append.channel::resumeReading);
        };
    sendAndAwait();
    sendAndAwait();

    assertThat(channels).containsExactly(channels.getFirst(), channels.getFirst());
  }

  @Test
  void waitsForRequestedRetryDelay() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    List<Long> arrivalNanos = new ArrayList<>();
    cluster.appendScript =
        append -> {
          arrivalNanos.add(cluster.simulator.getNanoTime());
          append.sendReply(Result.ofFailure(Failures.createOverloaded("quota", 2000)));
        };
    long id = sendAndAwait();

    assertThat(Duration.ofNanos(arrivalNanos.get(1) - arrivalNanos.get(0)))
        .isGreaterThan(Duration.ofSeconds(2));
    assertThat(resultsById.get(id).getFailure())
        .matches(Failures::isRetryable)
        .matches(failure ->
            !Failures.isOutcomeUnknown(failure) && failure.getMessage().contains("quota"));
  }

  @Test
  void unavailableTopicsDoNotBlockOthers() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT.withBufferBytes(1 << 20));
    for (int round = 0; round < 200; round++) {
      for (int topicIndex = 0; topicIndex < 100; topicIndex++) {
        sendRecord("unavailable-" + topicIndex, 1000);
      }
      long id = sendRecord(ScriptedCluster.TOPIC, 1000);
      cluster.simulator.runFor(Duration.ofMillis(50));
      assertThat(resultsById.get(id).getValue()).isEqualTo(round);
    }

    assertThat(sentCount - resultsById.size()).isBetween(100L, 1024L);
  }

  @Test
  void refusesOversizedRecordAndIllegalTopicName() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    long oversizedId = sendRecord(ScriptedCluster.TOPIC, BatchView.MAX_SIZE_BYTES);
    long illegalNameId = sendRecord("a b", 1);
    long validId = sendAndAwait();

    assertThat(resultsById.get(oversizedId).getFailure().getCode())
        .isEqualTo(ErrorCode.BATCH_TOO_LARGE);
    assertThat(resultsById.get(illegalNameId).getFailure().getCode())
        .isEqualTo(ErrorCode.INVALID_TOPIC_NAME);
    assertThat(cluster.readTimestamps()).containsExactly(validId);
  }

  @Test
  void closeReportsWhichRecordsMayBeStored() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    cluster.appendScript = _ -> {};
    long sentId = sendRecord(ScriptedCluster.TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    long unsentId = sendRecord(ScriptedCluster.TOPIC, 1);
    producer.close();
    awaitResults();

    assertThat(Failures.isOutcomeUnknown(resultsById.get(sentId).getFailure())).isTrue();
    assertThat(Failures.isOutcomeUnknown(resultsById.get(unsentId).getFailure())).isFalse();
  }

  @Test
  void flushEndsTheLinger() throws IOException {
    startProducer(1, ProducerConfig.DEFAULT.withLinger(Duration.ofMinutes(1)));
    sendRecord(ScriptedCluster.TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(resultsById).isEmpty();

    List<Integer> resultCountsAtFlush = new ArrayList<>();
    producer.flush(() -> resultCountsAtFlush.add(resultsById.size()));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(resultCountsAtFlush).containsExactly(1);
  }

  /** Sends a batch of the invalid record 0 and record 1, then record 2, which gets no reply. */
  private void sendInvalidBatchAndDisconnect(boolean refusalArrives) throws IOException {
    startProducer(1, ProducerConfig.DEFAULT);
    List<ScriptedCluster.Append> appends = new ArrayList<>();
    cluster.appendScript = appends::add;
    sendRecord(ScriptedCluster.TOPIC, 1);
    sendRecord(ScriptedCluster.TOPIC, 1);
    cluster.simulator.runUntil(() -> appends.size() == 1, TIMEOUT);
    sendRecord(ScriptedCluster.TOPIC, 1);
    cluster.simulator.runUntil(() -> appends.size() == 2, TIMEOUT);
    RpcChannel channel = appends.getFirst().channel;
    if (!refusalArrives) {
      appends.clear();
      channel.close();
      cluster.simulator.runUntil(() -> appends.size() == 2, TIMEOUT);
    }
    Failure refusal =
        Failures.create(ErrorCode.INVALID_BATCH, "the first record has no key").toBuilder()
            .setInvalidRecordBitmap(ByteString.copyFrom(new byte[] {1}))
            .build();
    appends.getFirst().sendReply(Result.ofFailure(refusal));
    channel.close();
    appends.getLast().commitBatch();
    cluster.appendScript = ScriptedCluster.Append::commitBatch;
    awaitResults();
  }

  private void injectRandomFailure(ScriptedCluster.Append append, Random random) {
    Duration delay = Duration.ofMillis(random.nextInt(400));
    switch (random.nextInt(24)) {
      case 0 -> append.sendReply(Result.ofFailure(ErrorCode.RANGE_UNAVAILABLE, "refused"));
      case 1 -> append.sendReply(Result.ofFailure(ErrorCode.BATCH_TOO_LARGE, "refused for good"));
      case 2 -> {
        append.storeBatch();
        append.channel.close();
      }
      case 3 -> {
        cluster.simulator.schedule(delay, append::storeBatch);
        append.sendReply(Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, "may be stored later"));
      }
      case 4 -> cluster.simulator.schedule(delay, append::commitBatch);
      case 5 -> {
        Result<Long> result = append.storeBatch();
        cluster.simulator.schedule(delay, () -> append.sendReply(result));
      }
      default -> append.commitBatch();
    }
  }

  private void startProducer(long seed, ProducerConfig config) throws IOException {
    cluster = new ScriptedCluster(seed);
    producer = new ProducerCore(cluster.client, config);
  }

  private void appendToRange(int rangeIndex, Duration runTime) {
    sendRecord(ProducerRecord.of(ScriptedCluster.TOPIC, new byte[10]).withRangeIndex(rangeIndex));
    cluster.simulator.runFor(runTime);
  }

  private long sendAndAwait() {
    long id = sendRecord(ScriptedCluster.TOPIC, 10);
    awaitResults();
    return id;
  }

  private long sendRecord(String topic, int valueBytes) {
    return sendRecord(ProducerRecord.of(topic, new byte[valueBytes]));
  }

  private long sendRecord(ProducerRecord record) {
    long id = sentCount++;
    producer.send(
        record.withTimestamp(id),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            assertThat(resultsById.put(id, Result.ofValue(offset))).isNull();
          }

          @Override
          public void onFailed(Failure failure) {
            assertThat(resultsById.put(id, Result.ofFailure(failure))).isNull();
          }
        });
    return id;
  }

  private void awaitResults() {
    cluster.simulator.runUntil(() -> resultsById.size() == sentCount, TIMEOUT);
  }
}
