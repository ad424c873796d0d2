package io.seglog.simulation.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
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
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String name = "idle-" + index;
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic(name, RANGES_PER_TOPIC, Map.of(), callback));
    }
    IntStream.range(0, BUSY_TOPIC_COUNT)
        .forEach(index ->
            fixture.<TopicInfo>requireSuccess(
                callback -> fixture.admin.createTopic("busy-" + index, 1, Map.of(), callback)));
    fixture.cluster.getBrokers().forEach(this::schedulePause);

    long earlyRecoveryCount = 0;
    for (int step = 0; step < 120; step++) {
      if (step == ADAPTATION_STEP_COUNT) {
        earlyRecoveryCount = fixture.sumCounter("replication_recoveries");
      }
      IntStream.range(0, BUSY_TOPIC_COUNT).forEach(index -> fixture.sendRecord("busy-" + index));
      for (int index = step % 4; index < TOPIC_COUNT; index += 4) {
        fixture.admin.lookupTopic("idle-" + index, _ -> {});
      }
      fixture.simulator.runFor(Duration.ofMillis(500));
    }
    fixture.awaitAppends();

    assertThat(fixture.sumCounter("idle_range_moves")).isLessThan(TOPIC_COUNT);
    assertThat(fixture.sumCounter("raft_elections_won")).isLessThan(20);
    assertThat(earlyRecoveryCount)
        .as("one attempt per follower")
        .isLessThanOrEqualTo(2 * BUSY_TOPIC_COUNT);
    assertThat(fixture.sumCounter("replication_recoveries") - earlyRecoveryCount)
        .isLessThan(BUSY_TOPIC_COUNT / 2);
    assertThat(fixture.appendFailures).isEmpty();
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
