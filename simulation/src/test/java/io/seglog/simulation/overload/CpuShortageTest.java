package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Brokers that all lack CPU time must not answer that with failovers and moves, which need more.
 */
class CpuShortageTest {
  private static final int TOPIC_COUNT = 100;
  private static final int RANGES_PER_TOPIC = 12;
  private static final int BUSY_TOPIC_COUNT = 24;
  private static final int MAX_PAUSE_MILLIS = 1000;

  /** The first long pause looks like a failure, and one leader may have all busy topics. */
  private static final int ADAPTATION_STEP_COUNT = 20;

  private final ClusterFixture fixture = new ClusterFixture(12, 4, settings -> settings);
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void recurringPausesOfAllBrokersMoveLittle() {
    // Topics that share a client gather on one leader, and those of separate clients do not.
    runWithPauses(() -> fixture.cluster.addClient(Duration.ofSeconds(10)));

    assertThat(fixture.sumCounter("replication_recoveries")).isLessThan(BUSY_TOPIC_COUNT);
  }

  @Test
  void leaderOfAllBusyTopicsLosesThemOnlyBeforeTimeoutsAdapt() {
    long earlyRecoveryCount = runWithPauses(() -> fixture.client);

    assertThat(earlyRecoveryCount)
        .as("one attempt per follower")
        .isLessThanOrEqualTo(2 * BUSY_TOPIC_COUNT);
    assertThat(fixture.sumCounter("replication_recoveries") - earlyRecoveryCount)
        .isLessThan(BUSY_TOPIC_COUNT / 2);
  }

  /** Returns the recoveries of the first {@link #ADAPTATION_STEP_COUNT} steps. */
  private long runWithPauses(Supplier<ClientContext> getBusyClient) {
    for (int index = 0; index < TOPIC_COUNT; index++) {
      createTopic(fixture.admin, "idle-" + index, RANGES_PER_TOPIC);
    }
    var producers = new ArrayList<ProducerCore>();
    for (int index = 0; index < BUSY_TOPIC_COUNT; index++) {
      ClientContext client = getBusyClient.get();
      createTopic(new AdminCore(client), "busy-" + index, 1);
      producers.add(
          new ProducerCore(
              client, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(20))));
    }
    fixture.cluster.getBrokers().forEach(this::schedulePause);

    long earlyRecoveryCount = 0;
    for (int step = 0; step < 120; step++) {
      if (step == ADAPTATION_STEP_COUNT) {
        earlyRecoveryCount = fixture.sumCounter("replication_recoveries");
      }
      IntStream.range(0, BUSY_TOPIC_COUNT)
          .forEach(index -> fixture.sendRecord(producers.get(index), "busy-" + index));
      for (int index = step % 4; index < TOPIC_COUNT; index += 4) {
        fixture.admin.lookupTopic("idle-" + index, _ -> {});
      }
      fixture.simulator.runFor(Duration.ofMillis(500));
    }
    fixture.awaitAppends();
    assertThat(fixture.sumCounter("idle_range_moves")).isLessThan(TOPIC_COUNT);
    assertThat(fixture.sumCounter("raft_elections_won")).isLessThan(20);
    assertThat(fixture.appendFailures).isEmpty();
    return earlyRecoveryCount;
  }

  private void createTopic(AdminCore admin, String name, int rangeCount) {
    fixture.<TopicInfo>requireSuccess(
        callback -> admin.createTopic(name, rangeCount, Map.of(), callback));
  }

  private void schedulePause(SimulatedBroker broker) {
    fixture.simulator.schedule(
        Duration.ofMillis(random.nextInt(4 * MAX_PAUSE_MILLIS)),
        () -> {
          broker.getMachine().getProcess().setPaused(true);
          fixture.simulator.schedule(
              Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)),
              () -> {
                broker.getMachine().getProcess().setPaused(false);
                schedulePause(broker);
              });
        });
  }
}
