package io.seglog.simulation.fairness;

import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A prefix that fills the brokers' memory stops only itself. */
class StateShareTest {
  private static final int MAX_COUNT = 256;
  private static final int RESERVE_COUNT = MAX_COUNT / 16;

  @Test
  void movesRangeMemoryFromLargePrefixToSmallOne() {
    ClusterFixture fixture = createWithRangeLimit();
    assertThat(createAndWrite(fixture, "noisy-0", 4 * MAX_COUNT))
        .isLessThanOrEqualTo(3 * MAX_COUNT);

    assertThat(createAndWrite(fixture, "billing-0", 12)).isEqualTo(12);
    assertThat(createAndWrite(fixture, "noisy-1", 12)).isZero();

    // Together they exceed the reserve, which the large prefix's quiet ranges free again.
    for (int index = 1; index <= 5; index++) {
      fixture.runSeconds(45);
      assertThat(createAndWrite(fixture, "billing-" + index, 12)).isEqualTo(12);
    }
    fixture.runSeconds(45);
    assertThat(fixture.cluster.getBrokers())
        .allMatch(broker -> getMetric(broker, "replication_loaded_ranges") <= MAX_COUNT);
  }

  @Test
  void boundsTheRangesOfManySmallPrefixes() {
    ClusterFixture fixture = createWithRangeLimit();
    int writtenCount = createAndWrite(fixture, "noisy-0", 4 * MAX_COUNT);

    for (int index = 0; index < 5; index++) {
      writtenCount += createAndWrite(fixture, "team" + index + "-events", 24);
    }

    assertThat(writtenCount).isBetween(3 * MAX_COUNT + 1, 3 * (MAX_COUNT + RESERVE_COUNT));
  }

  @Test
  void admitsProducersOfSmallPrefixAtTheLimit() {
    ClusterFixture fixture =
        createFixture(
            ReplicationSettings.PRODUCER_STATE_BYTES,
            (long) MAX_COUNT * HeapEstimates.PRODUCER_BYTES);
    assertThat(createAndWrite(fixture, "noisy-0", 4 * MAX_COUNT))
        .isLessThanOrEqualTo(3 * MAX_COUNT);

    assertThat(createAndWrite(fixture, "billing-0", 12)).isEqualTo(12);
  }

  @Test
  void createsTopicOnlyOfSmallPrefixWhileBrokersAreFull() {
    ClusterFixture fixture = createFixture(BrokerSettings.STATE_BYTES, 1 << 30);
    assertThat(tryCreateTopic(fixture, "noisy-0", 300)).matches(Result::isSuccess);
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getProcess().getMemory().addSource(MemoryKind.GROUPS, () -> 2L << 30);
    }
    fixture.runSeconds(3);

    assertThat(tryCreateTopic(fixture, "noisy-1", 1)).matches(Result::isFailure);
    assertThat(tryCreateTopic(fixture, "billing-0", 8)).matches(Result::isSuccess);
  }

  private static ClusterFixture createWithRangeLimit() {
    return createFixture(
        ReplicationSettings.RANGE_STATE_BYTES,
        (long) MAX_COUNT * HeapEstimates.REPLICATED_RANGE_BYTES);
  }

  private static ClusterFixture createFixture(Setting<?> setting, long sizeBytes) {
    return new ClusterFixture(
        3,
        1,
        settings ->
            settings.withValue(BrokerSettings.DATA_LOOP_COUNT, 1).withValue(setting, sizeBytes));
  }

  private static Result<TopicInfo> tryCreateTopic(
      ClusterFixture fixture, String name, int rangeCount) {
    return fixture.simulator.awaitResult(
        done -> fixture.admin.createTopic(name, rangeCount, Map.of(), done));
  }

  /** Sends one record to each range of a new topic, and returns how many are acknowledged. */
  private static int createAndWrite(ClusterFixture fixture, String topic, int rangeCount) {
    assertThat(tryCreateTopic(fixture, topic, rangeCount)).matches(Result::isSuccess);
    var producer =
        new ProducerCore(
            fixture.client, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(4)));
    List<Boolean> outcomes = new ArrayList<>();
    var callback =
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            outcomes.add(true);
          }

          @Override
          public void onFailed(Failure failure) {
            outcomes.add(false);
          }
        };
    for (int index = 0; index < rangeCount; index++) {
      producer.send(ProducerRecord.of(topic, new byte[10]).withRangeIndex(index), callback);
    }
    fixture.waitUntil(() -> outcomes.size() == rangeCount);
    producer.close();
    return (int) outcomes.stream().filter(isAcknowledged -> isAcknowledged).count();
  }
}
