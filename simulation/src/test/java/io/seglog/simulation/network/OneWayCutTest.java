package io.seglog.simulation.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other brokers cannot send to one broker's port, while its own connections and clients work. */
class OneWayCutTest implements RecordHandler, SendCallback {
  private static final int TOPIC_COUNT = 20;
  private static final int RANGE_COUNT = 3;

  private final ClusterFixture fixture = new ClusterFixture(6, 4, settings -> settings);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final List<Duration> readDelays = new ArrayList<>();
  private int sentCount;

  /** The leader keeps pushing the even topics, so the consumer has no reason to look it up. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesConsumerOfIdleRangeToNewLeader(boolean writesOddTopicsBeforeCut) {
    var consumer = new ConsumerCore(fixture.client, ConsumerConfig.DEFAULT, this);
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      String topic = "topic-" + topicIndex;
      // The segments of the odd topics roll every 6 s.
      Map<String, String> config = topicIndex % 2 == 0 ? Map.of() : Map.of("retention.ms", "60000");
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic(topic, RANGE_COUNT, config, callback));
      for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
        consumer.assign(new TopicRange(topic, rangeIndex), StartPosition.ofOffset(0));
      }
    }
    sendRecords(20, writesOddTopicsBeforeCut);

    cutBusiestBroker();
    sendRecords(10, writesOddTopicsBeforeCut);
    sendRecords(30, /* includesOddTopics= */ true);
    fixture.runSeconds(5);

    assertThat(fixture.appendFailures).isEmpty();
    assertThat(readDelays.size()).isEqualTo(sentCount);
    assertThat(readDelays.stream().max(Comparator.naturalOrder()).orElseThrow())
        .isLessThan(Duration.ofSeconds(5));
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    long sendNanos = ByteBuffer.wrap(requireNonNull(record.copyValue())).getLong();
    readDelays.add(Duration.ofNanos(fixture.simulator.getNanoTime() - sendNanos));
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new AssertionError("reading " + range + " failed with " + failure);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {}

  @Override
  public void onFailed(Failure failure) {
    fixture.appendFailures.add(failure);
  }

  private void cutBusiestBroker() {
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    String hostName =
        brokers.stream()
            .max(
                Comparator.comparingLong(
                    broker -> ClusterFixture.getMetric(broker, "native_subscriptions")))
            .orElseThrow()
            .getMachine()
            .getHostName();
    brokers.stream()
        .map(broker -> broker.getMachine().getHostName())
        .filter(source -> !source.equals(hostName))
        .forEach(source -> fixture.simulator.getNetwork().blockListeningPorts(source, hostName));
  }

  private void sendRecords(int seconds, boolean includesOddTopics) {
    for (int second = 0; second < seconds; second++) {
      byte[] value =
          ByteBuffer.allocate(Long.BYTES).putLong(fixture.simulator.getNanoTime()).array();
      for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex += includesOddTopics ? 1 : 2) {
        for (int rangeIndex = 0; rangeIndex < RANGE_COUNT; rangeIndex++) {
          sentCount++;
          producer.send(
              ProducerRecord.of("topic-" + topicIndex, value).withRangeIndex(rangeIndex), this);
        }
      }
      fixture.runSeconds(1);
    }
  }
}
