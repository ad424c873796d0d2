package io.seglog.simulation.client;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A native client has the current version of a topic, but the {@code BrokerInfo} of brokers that
 * have since been replaced by ones with another data loop count or port.
 */
class StaleBrokerInfoTest implements SendCallback, RecordHandler {
  private static final int LOOP_COUNT = 3;
  private static final int RANGE_COUNT = 12;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, 1, settings -> settings.withValue(BrokerSettings.DATA_LOOP_COUNT, LOOP_COUNT));
  private final ClientContext client = fixture.cluster.addClient(Duration.ofSeconds(10), "");
  private final List<TopicRange> readRanges = new ArrayList<>();
  private TopicId topicId;
  private int acknowledgedCount;

  @BeforeEach
  void fillTopic() {
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), callback));
    topicId = TopicId.fromKey(topic.getTopicId());
    sendRecords(new ProducerCore(fixture.client, ProducerConfig.DEFAULT), RANGE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "64, 0", "3, 1"})
  void producerAppendsToEveryRange(int staleLoopCount, int portDifference) {
    var producer = new ProducerCore(client, ProducerConfig.DEFAULT);
    sendRecords(producer, 1);
    setStaleBrokerInfo(staleLoopCount, portDifference);

    sendRecords(producer, RANGE_COUNT);
  }

  /** {@code EARLIEST} starts with {@code FIND_OFFSET}, and an offset with a subscription. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "64, false", "64, true"})
  void consumerReadsRangesOfOtherLoops(int staleLoopCount, boolean findsOffset) {
    var consumer = new ConsumerCore(client, ConsumerConfig.DEFAULT, this);
    consumer.assign(new TopicRange(TOPIC, 0), StartPosition.EARLIEST);
    fixture.runSeconds(1);
    setStaleBrokerInfo(staleLoopCount, 0);
    readRanges.clear();

    // A subscription that reached the right loop would get the BrokerInfo with its route.
    List<Integer> indexes =
        IntStream.range(1, RANGE_COUNT)
            .filter(index -> topicId.getRangeId(index).getLoopIndex(LOOP_COUNT) != 0)
            .boxed()
            .toList();
    for (int index : indexes) {
      consumer.assign(
          new TopicRange(TOPIC, index),
          findsOffset ? StartPosition.EARLIEST : StartPosition.ofOffset(0));
    }
    fixture.runSeconds(5);

    assertThat(readRanges)
        .map(TopicRange::index)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(indexes);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError("an append failed with " + failure);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    readRanges.add(range);
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("reading " + range + " failed with " + failure);
  }

  private void sendRecords(ProducerCore producer, int rangeCount) {
    acknowledgedCount = 0;
    for (int index = 0; index < rangeCount; index++) {
      producer.send(ProducerRecord.of(TOPIC, new byte[1]).withRangeIndex(index), this);
    }
    fixture.runSeconds(5);
    assertThat(acknowledgedCount).isEqualTo(rangeCount);
  }

  private void setStaleBrokerInfo(int loopCount, int portDifference) {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      BrokerInfo info = requireNonNull(client.getBrokers().findBroker(broker.getId()));
      client
          .getBrokers()
          .addBroker(
              info.toBuilder()
                  .setDataLoopCount(loopCount)
                  .setPort(info.getPort() + portDifference)
                  .build());
    }
  }
}
