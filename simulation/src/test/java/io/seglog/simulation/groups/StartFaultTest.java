package io.seglog.simulation.groups;

import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A KafkaJS member with {@code latest} never commits, and joins again after each random fault. It
 * must resume at its first position in the current topic: a higher one skips records, and a lower
 * one reads the earlier history.
 */
class StartFaultTest {
  private static final String TOPIC = "orders";
  private static final String KAFKAJS = "";

  /** Keeps a run within the lifetime of a start. */
  private static final int STEP_COUNT = 8;

  private enum Fault {
    COORDINATOR_CRASH,
    COORDINATOR_DRAIN,
    MAJORITY_CRASH,
    POWER_LOSS
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 4));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void resumesAtFirstPositionAfterEachFault(long seed) {
    var cluster = new GroupCluster(seed, 5, "64MiB");
    RandomGenerator random = cluster.simulator.getRandom();
    cluster.createTopic(TOPIC, 1);
    int expectedOffset = random.nextInt(3);
    cluster.appendRecords(TOPIC, 0, expectedOffset);
    var member = new ClassicMember(cluster, KAFKAJS, TOPIC);
    member.takeRanges(TOPIC, 1);
    assertThat(member.resolvePosition(TOPIC, LATEST_TIMESTAMP)).isEqualTo(expectedOffset);

    for (int step = 0; step < STEP_COUNT; step++) {
      boolean recreatesTopic = random.nextInt(4) == 0;
      if (recreatesTopic) {
        cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
      }
      cluster.simulator.runFor(Duration.ofMillis(random.nextInt(6000)));
      Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
      injectFault(cluster, fault, Duration.ofMillis(random.nextInt(12_000)));
      if (recreatesTopic) {
        cluster.createTopic(TOPIC, 1);
        expectedOffset = 0;
      }
      cluster.appendRecords(TOPIC, 0, 2);

      member.reconnect(KAFKAJS);
      // The first assignment after a recreation omits the topic.
      if (member.takeRanges(TOPIC, 1).isEmpty()) {
        assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
      }
      assertThat(member.resolvePosition(TOPIC, LATEST_TIMESTAMP))
          .as("seed=%d step=%d fault=%s recreatesTopic=%s", seed, step, fault, recreatesTopic)
          .isEqualTo(expectedOffset);
    }
  }

  private static void injectFault(GroupCluster cluster, Fault fault, Duration duration) {
    SimulatedBroker coordinator = cluster.getCoordinator();
    List<SimulatedBroker> brokers = cluster.brokers.getBrokers();
    List<SimulatedBroker> failedBrokers =
        switch (fault) {
          case COORDINATOR_DRAIN -> List.of();
          case COORDINATOR_CRASH -> List.of(coordinator);
          case MAJORITY_CRASH ->
              brokers.stream().filter(broker -> !broker.equals(coordinator)).limit(3).toList();
          case POWER_LOSS -> brokers;
        };
    if (failedBrokers.isEmpty()) {
      cluster.setState(coordinator, BrokerState.DRAINING);
      cluster.setState(coordinator, BrokerState.ACTIVE);
    }
    failedBrokers.forEach(broker -> broker.getMachine().cutPower());
    cluster.simulator.runFor(duration);
    failedBrokers.forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
    cluster.simulator.runFor(Duration.ofSeconds(8));
  }
}
