package io.seglog.simulation.locality;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** G5: skewed load evens out over the brokers, also after they join or fail. */
class LoadBalancingTest {
  private static final int BROKER_COUNT = 9;
  private static final int RANGES_PER_BROKER = 100;
  private static final int RANGES_PER_TOPIC = 10;
  private static final int RECORDS_PER_BROKER_SECOND = 40;
  private static final int SAMPLE_SECONDS = 5;
  private static final int STEPS_PER_SECOND = 20;

  private final ClusterFixture fixture = new ClusterFixture(BROKER_COUNT, 2, settings -> settings);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final int topicCount = BROKER_COUNT * RANGES_PER_BROKER / RANGES_PER_TOPIC;

  private final SendCallback failureRecorder =
      new SendCallback() {
        @Override
        public void onAcknowledged(RangeId rangeId, long offset) {}

        @Override
        public void onFailed(Failure failure) {
          fixture.appendFailures.add(failure);
        }
      };

  @Test
  void loadIsEvenAfterJoinAndAfterFailoverAndThenRangesRarelyMove() {
    for (int rank = 0; rank < topicCount; rank++) {
      String name = "topic-" + rank;
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic(name, RANGES_PER_TOPIC, Map.of(), callback));
    }
    runLoad(10);
    SimulatedBroker newBroker = fixture.cluster.addBroker();
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    runLoad(10);
    assertThat(getWrittenBytes(newBroker)).isPositive();
    assertThat(measureShares(brokers)).allSatisfy(share -> assertThat(share).isBetween(0.5, 1.5));

    // The first broker is in the data center of the new one, so all three are equally large again.
    ClusterFixture.setPaused(List.of(brokers.getFirst()), true);
    runLoad(15);
    long rollCount = fixture.sumCounter("balancing_rolls");
    assertThat(measureShares(brokers.subList(1, brokers.size())))
        .allSatisfy(share -> assertThat(share).isBetween(0.5, 1.5));
    assertThat(fixture.sumCounter("balancing_rolls") - rollCount)
        .isLessThan((long) BROKER_COUNT * SAMPLE_SECONDS / 2);
    assertThat(fixture.appendFailures).isEmpty();
  }

  /** Returns the bytes that each broker writes in one sample interval, relative to the mean. */
  private List<Double> measureShares(List<SimulatedBroker> brokers) {
    long[] bytes = brokers.stream().mapToLong(LoadBalancingTest::getWrittenBytes).toArray();
    runLoad(SAMPLE_SECONDS);
    Arrays.setAll(bytes, index -> getWrittenBytes(brokers.get(index)) - bytes[index]);
    double meanBytes = Arrays.stream(bytes).average().orElseThrow();
    return Arrays.stream(bytes).mapToObj(value -> (double) value / meanBytes).toList();
  }

  /** Sends records to topics whose traffic is about inversely proportional to their rank. */
  private void runLoad(int seconds) {
    RandomGenerator random = fixture.simulator.getRandom();
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int i = 0; i < BROKER_COUNT * RECORDS_PER_BROKER_SECOND / STEPS_PER_SECOND; i++) {
        int rank = (int) Math.pow(topicCount + 1, random.nextDouble()) - 1;
        producer.send(
            ProducerRecord.of("topic-" + rank, new byte[530])
                .withRangeIndex(random.nextInt(RANGES_PER_TOPIC)),
            failureRecorder);
      }
      fixture.simulator.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }
  }

  private static long getWrittenBytes(SimulatedBroker broker) {
    return ClusterFixture.getMetric(broker, "storage_appended_bytes");
  }
}
