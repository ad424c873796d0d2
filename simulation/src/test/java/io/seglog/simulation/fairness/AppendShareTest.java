package io.seglog.simulation.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Beside a flood, a light team's p99 at most triples, or stays below 25 ms. */
class AppendShareTest {
  private static final String LIGHT_TOPIC = "light.events";
  private static final String FLOOD_TOPIC = "flood.events";
  private static final int RANGE_COUNT = 6;
  private static final long DISK_BYTES_PER_SECOND = 50_000_000;
  private static final int LARGE_VALUE_BYTES = 32 << 10;

  private SharedCluster cluster = new SharedCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void protectsLightTeamFromLargeBatches(int dataLoopCount) {
    cluster = new SharedCluster(dataLoopCount);
    limitDisks();
    cluster.createTopic(FLOOD_TOPIC, 24);

    requireIsolation(() -> cluster.startFlood(FLOOD_TOPIC, 24, LARGE_VALUE_BYTES, 300));
    cluster.fixture.runSeconds(1);

    assertThat(cluster.takeFloodBytes().get(FLOOD_TOPIC))
        .isGreaterThan(DISK_BYTES_PER_SECOND * 3 / 4);
  }

  @Test
  void protectsLightTeamFromFloodThatOtherBrokersLead() {
    limitDisks();
    String lightTopic = cluster.createTopicOn("light.", 0);
    List<String> floodTopics =
        List.of(cluster.createTopicOn("flood.", 1), cluster.createTopicOn("flood.", 2));

    requireIsolation(
        lightTopic,
        1,
        () -> {
          for (int index = 0; index < 40; index++) {
            cluster.startFlood(floodTopics.get(index % 2), 1, LARGE_VALUE_BYTES, 5);
          }
        });
  }

  @Test
  void protectsLightTeamFromSeveralEqualFloods() {
    limitDisks();
    List<String> topics = List.of(FLOOD_TOPIC, "second.events", "third.events");
    topics.forEach(topic -> cluster.createTopic(topic, 24));

    requireIsolation(
        () -> topics.forEach(topic -> cluster.startFlood(topic, 24, LARGE_VALUE_BYTES, 100)));
  }

  @Test
  void protectsLightTeamFromManyConnections() {
    limitDisks();
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);

    requireIsolation(() -> {
      for (int index = 0; index < 100; index++) {
        cluster.startFlood(FLOOD_TOPIC, RANGE_COUNT, 8 << 10, RANGE_COUNT);
      }
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, SimulatedKafkaClient.UNNAMED})
  void protectsLightTeamFromKafkaProducers(String softwareName) {
    limitDisks();
    String topic = cluster.createTopicOn("flood.", 1);
    // A client without a software name may send to any broker, which forwards its batches.
    SimulatedBroker broker =
        cluster.getBrokers().get(softwareName.equals(SimulatedKafkaClient.JAVA) ? 1 : 2);

    requireIsolation(() -> {
      for (int index = 0; index < 20; index++) {
        cluster.startKafkaFlood(broker, softwareName, topic, LARGE_VALUE_BYTES);
      }
    });
  }

  @Test
  void protectsLightTeamFromTinyRequestsThatSaturateTheCpu() {
    String topic = cluster.createTopicOn("flood.", 1);
    limitCpus();

    requireIsolation(() -> {
      for (int index = 0; index < 200; index++) {
        cluster.startKafkaFlood(cluster.getBrokers().get(1), SimulatedKafkaClient.JAVA, topic, 10);
      }
    });
  }

  @Test
  void protectsLightTeamFromManyRanges() {
    cluster.createTopic(FLOOD_TOPIC, 3000);
    limitCpus();

    requireIsolation(() -> cluster.startFlood(FLOOD_TOPIC, 3000, 100, 6000));
  }

  @Test
  void protectsLightTeamFromCatchUpReads() {
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster.appendBacklog(FLOOD_TOPIC, RANGE_COUNT, LARGE_VALUE_BYTES, 2400);
    limitDisks();
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);

    requireLatencyBound(
        LIGHT_TOPIC,
        RANGE_COUNT,
        () -> {
          for (int index = 0; index < 12; index++) {
            cluster.startBacklogReader(FLOOD_TOPIC, RANGE_COUNT);
          }
        });
  }

  @Test
  void dividesBandwidthEquallyWhateverTheNumberOfConnections() {
    limitDisks();
    cluster.createTopic("few.events", RANGE_COUNT);
    cluster.createTopic("many.events", RANGE_COUNT);
    cluster.startFlood("few.events", RANGE_COUNT, LARGE_VALUE_BYTES, 60);
    for (int index = 0; index < 10; index++) {
      cluster.startFlood("many.events", RANGE_COUNT, LARGE_VALUE_BYTES, 30);
    }
    cluster.fixture.runSeconds(2);
    var _ = cluster.takeFloodBytes();

    cluster.fixture.runSeconds(1);

    Map<String, Long> bytesByTopic = cluster.takeFloodBytes();
    assertThat(bytesByTopic).hasSize(2);
    assertThat(Collections.min(bytesByTopic.values()))
        .isGreaterThan(Collections.max(bytesByTopic.values()) * 2 / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesOnTwoReplicasWhileTheDiskOfLeaderOrFollowerHangs(int brokerId) {
    limitDisks();
    String lightTopic = cluster.createTopicOn("light.", 0);
    String floodTopic = cluster.createTopicOn("flood.", 0);
    requireIsolation(
        lightTopic,
        1,
        () -> {
          for (int index = 0; index < 20; index++) {
            cluster.startFlood(floodTopic, 1, LARGE_VALUE_BYTES, 5);
          }
        });

    cluster.getBrokers().get(brokerId).getMachine().getDisk().setHung(true);
    cluster.fixture.simulator.runFor(Duration.ofMillis(150));
    var _ = cluster.takeFloodBytes();
    cluster.fixture.simulator.runFor(Duration.ofMillis(50));

    assertThat(cluster.takeFloodBytes()).containsKey(floodTopic);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesWithBatchesLargerThanTheWindowAfterLeaderOrFollowerDies(int brokerId) {
    limitDisks();
    String lightTopic = cluster.createTopicOn("light.", 2);
    String floodTopic = cluster.createTopicOn("flood.", 0);
    for (int index = 0; index < 5; index++) {
      cluster.startFlood(floodTopic, 1, 256 << 10, 3);
    }
    var _ = cluster.measureLatency(lightTopic, 1);
    assertThat(cluster.sumPauses()).containsKey("flood.");

    cluster.getBrokers().get(brokerId).getMachine().killProcess();
    var _ = cluster.measureLatency(lightTopic, 1);
    var _ = cluster.takeFloodBytes();
    cluster.fixture.runSeconds(1);

    assertThat(cluster.takeFloodBytes().get(floodTopic)).isGreaterThan(DISK_BYTES_PER_SECOND / 2);
  }

  /** All batches commit together, once in more than a tick, so some ticks see no commit. */
  @ParameterizedTest
  @ValueSource(ints = {12, 13, 14, 15, 16, 17, 18})
  void limitsFloodWhoseBatchesCommitLessOftenThanTicks(int batchCount) {
    limitDisks();
    String lightTopic = cluster.createTopicOn("light.", 2);
    String floodTopic = cluster.createTopicOn("flood.", 0);
    for (int index = 0; index < batchCount; index++) {
      cluster.startFlood(floodTopic, 1, 256 << 10, 1);
    }

    var _ = cluster.measureLatency(lightTopic, 1);

    assertThat(cluster.sumPauses()).containsKey("flood.");
  }

  @Test
  void neverLimitsWhenDisabled() {
    cluster = new SharedCluster(1, /* sharesAppends= */ false);
    limitDisks();
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster.startFlood(FLOOD_TOPIC, RANGE_COUNT, LARGE_VALUE_BYTES, 300);

    var _ = cluster.measureLatency(LIGHT_TOPIC, RANGE_COUNT);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  @Test
  void neverLimitsTheOnlyTenant() {
    limitDisks();
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster.startFlood(FLOOD_TOPIC, RANGE_COUNT, LARGE_VALUE_BYTES, 300);

    cluster.fixture.runSeconds(2);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  @Test
  void neverLimitsTenantsThatAreEquallyBusyOnEachLeader() {
    limitDisks();
    for (String topic :
        List.of(cluster.createTopicOn("first.", 0), cluster.createTopicOn("second.", 1))) {
      for (int index = 0; index < 20; index++) {
        cluster.startFlood(topic, 1, LARGE_VALUE_BYTES, 5);
      }
    }

    cluster.fixture.runSeconds(3);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  @Test
  void neverLimitsTenantsThatAreEquallyBusyInAll() {
    limitDisks();
    for (String topic : List.of("first.events", "second.events")) {
      cluster.createTopic(topic, RANGE_COUNT);
    }
    for (String topic : List.of("first.events", "second.events")) {
      cluster.startFlood(topic, RANGE_COUNT, LARGE_VALUE_BYTES, 100);
    }

    cluster.fixture.runSeconds(3);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  /** As on cold or starved brokers, every tenant has a low rate. */
  @Test
  void neverLimitsEqualTenantsOnSlowBrokers() {
    List<String> topics = List.of("first.events", "second.events", "third.events");
    topics.forEach(topic -> cluster.createTopic(topic, 24));
    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setBytesPerSecond(5_000_000));
    topics.forEach(topic -> cluster.startFlood(topic, 24, 4 << 10, 100));

    cluster.fixture.runSeconds(5);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  @Test
  void neverLimitsEqualTenantsWhileBrokerFails() {
    limitDisks();
    List<String> topics =
        List.of(
            cluster.createTopicOn("first.", 0),
            cluster.createTopicOn("second.", 1),
            cluster.createTopicOn("third.", 2));
    topics.forEach(topic -> cluster.startFlood(topic, 1, LARGE_VALUE_BYTES, 40));
    cluster.fixture.runSeconds(2);

    cluster.getBrokers().getFirst().getMachine().killProcess();
    cluster.fixture.runSeconds(3);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  @Test
  void limitsNobodyWhileThereIsRoom() {
    limitDisks();
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster.startFlood(FLOOD_TOPIC, RANGE_COUNT, LARGE_VALUE_BYTES, RANGE_COUNT);

    var _ = cluster.measureLatency(LIGHT_TOPIC, RANGE_COUNT);

    assertThat(cluster.sumPauses()).isEmpty();
  }

  /**
   * A window that admits less than the offered load would turn one overload into an endless one.
   */
  @Test
  void drainsBacklogOfBusyTeamAfterShortOverload() {
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster
        .getBrokers()
        .forEach(broker ->
            broker.getMachine().getDisk().setLatency(Duration.ofMillis(1), Duration.ofMillis(6)));
    limitDisks();
    List<Long> latencies = new ArrayList<>();
    cluster.startSteadyLoad(LIGHT_TOPIC, RANGE_COUNT, 200, Duration.ofMillis(10), _ -> {});
    cluster.startSteadyLoad(
        FLOOD_TOPIC, RANGE_COUNT, 2 << 10, Duration.ofNanos(100_000), latencies::add);
    cluster.fixture.runSeconds(2);
    long usualNanos = Collections.max(latencies);

    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setBytesPerSecond(8_000_000));
    cluster.fixture.runSeconds(1);
    limitDisks();
    cluster.fixture.runSeconds(2);
    latencies.clear();
    cluster.fixture.runSeconds(1);

    assertThat(cluster.sumPauses()).containsKey("flood.");
    latencies.sort(null);
    assertThat(latencies.get(latencies.size() / 2)).isLessThan(usualNanos);
  }

  /** The latency exceeds the threshold of congestion, but no queue causes it. */
  @Test
  void leavesBandwidthUnlimitedOnSlowDisks() {
    cluster
        .getBrokers()
        .forEach(broker ->
            broker.getMachine().getDisk().setLatency(Duration.ofMillis(25), Duration.ofMillis(30)));
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    cluster.createTopic(FLOOD_TOPIC, RANGE_COUNT);
    cluster.startFlood(FLOOD_TOPIC, RANGE_COUNT, LARGE_VALUE_BYTES, 30);
    cluster.fixture.runSeconds(1);
    var _ = cluster.takeFloodBytes();
    cluster.fixture.runSeconds(1);
    long loneBytes = cluster.takeFloodBytes().getOrDefault(FLOOD_TOPIC, 0L);

    var _ = cluster.measureLatency(LIGHT_TOPIC, RANGE_COUNT);
    cluster.fixture.runSeconds(1);
    var _ = cluster.takeFloodBytes();
    cluster.fixture.runSeconds(1);

    assertThat(cluster.takeFloodBytes().getOrDefault(FLOOD_TOPIC, 0L))
        .isGreaterThan(loneBytes * 9 / 10);
  }

  /** As on an overloaded host, most of the latency remains however short the queues are. */
  @ParameterizedTest
  @CsvSource({"4, 60", "20, 75", "60, 75"})
  void keepsThroughputOfLimitedFloodIfSyncsVary(int maxSyncMillis, int minPercent) {
    long unlimitedBytes = measureFloodBytes(maxSyncMillis, /* sharesAppends= */ false);

    long limitedBytes = measureFloodBytes(maxSyncMillis, /* sharesAppends= */ true);

    assertThat(cluster.sumPauses()).containsKey("flood.");
    assertThat(limitedBytes).isGreaterThan(unlimitedBytes * minPercent / 100);
  }

  /** Returns the bytes of a flood's first six seconds beside a light team. */
  private long measureFloodBytes(int maxSyncMillis, boolean sharesAppends) {
    cluster = new SharedCluster(1, sharesAppends);
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    cluster.createTopic(FLOOD_TOPIC, 24);
    limitDisks();
    for (SimulatedBroker broker : cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(Duration.ZERO, Duration.ofMillis(maxSyncMillis));
    }
    cluster.startSteadyLoad(LIGHT_TOPIC, RANGE_COUNT, 200, Duration.ofMillis(10), _ -> {});
    cluster.fixture.runSeconds(2);
    cluster.startFlood(FLOOD_TOPIC, 24, LARGE_VALUE_BYTES, 300);
    cluster.fixture.runSeconds(6);
    return cluster.takeFloodBytes().getOrDefault(FLOOD_TOPIC, 0L);
  }

  private void limitDisks() {
    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));
  }

  private void limitCpus() {
    cluster.getBrokers().forEach(broker -> broker.getMachine().getCpu().setCoreCount(2));
  }

  private void requireIsolation(Runnable floodStarter) {
    cluster.createTopic(LIGHT_TOPIC, RANGE_COUNT);
    requireIsolation(LIGHT_TOPIC, RANGE_COUNT, floodStarter);
  }

  private void requireIsolation(String lightTopic, int rangeCount, Runnable floodStarter) {
    requireLatencyBound(lightTopic, rangeCount, floodStarter);
    assertThat(cluster.sumPauses()).containsKey("flood.").doesNotContainKey("light.");
  }

  private void requireLatencyBound(String lightTopic, int rangeCount, Runnable floodStarter) {
    var _ = cluster.measureLatency(lightTopic, rangeCount);
    Duration controlLatency = cluster.measureLatency(lightTopic, rangeCount);
    floodStarter.run();
    var _ = cluster.measureLatency(lightTopic, rangeCount);
    var _ = cluster.takeFloodBytes();

    Duration latency = cluster.measureLatency(lightTopic, rangeCount);

    Map<String, Long> floodBytes = cluster.takeFloodBytes();
    assertThat(latency)
        .isLessThan(
            Collections.max(List.of(controlLatency.multipliedBy(3), Duration.ofMillis(25))));
    assertThat(floodBytes).isNotEmpty();
  }
}
