package io.seglog.simulation.failover;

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
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hosts that lose CPU time cause work in proportion to the appends that it relieves. */
class SlowHostsTest {
  private static final int BROKER_COUNT = 9;
  private static final int BUSY_RANGE_COUNT = 18;
  private static final int QUIET_RANGE_COUNT = 900;
  private static final int RECORDS_PER_SECOND = 100;

  private final ClusterFixture fixture = new ClusterFixture(BROKER_COUNT, 3, settings -> settings);
  private final ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
  private long maxLatencyNanos;

  @BeforeEach
  void openSegments() {
    createTopic("busy", BUSY_RANGE_COUNT);
    createTopic("quiet", QUIET_RANGE_COUNT);
    for (int rangeIndex = 0; rangeIndex < QUIET_RANGE_COUNT; rangeIndex++) {
      sendRecord("quiet", rangeIndex);
    }
    fixture.runSeconds(90);
    runLoad(10);
  }

  @Test
  void rollsOnlyBusyRangesForShortVerdict() {
    long initialRollCount = countRolls();

    injectPauses(brokers.getFirst(), 15, /* minMillis= */ 150, /* maxMillis= */ 200, 0.75);
    runLoad(10);
    maxLatencyNanos = 0;
    runLoad(5);
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(50));
    runLoad(25);

    assertThat(fixture.sumCounter("degradations")).isEqualTo(1);
    assertThat(ClusterFixture.getMetric(brokers.getFirst(), "degraded")).isZero();
    assertThat(countRolls() - initialRollCount).isLessThan(3 * BUSY_RANGE_COUNT);
    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void movesQuietRangesOnceTheyAreWrittenOrVerdictHasLasted() {
    SimulatedBroker slowBroker = brokers.getFirst();
    Duration latency = Duration.ofMillis(80);
    slowBroker.getMachine().getDisk().setLatency(latency, latency);
    runLoad(15);
    int initialReplicaCount = countActiveReplicas(slowBroker);
    assertThat(initialReplicaCount).isGreaterThan(QUIET_RANGE_COUNT / BROKER_COUNT);

    for (int second = 0; second < 4; second++) {
      for (int rangeIndex = 0; rangeIndex < QUIET_RANGE_COUNT / 2; rangeIndex++) {
        sendRecord("quiet", rangeIndex);
      }
      runLoad(1);
    }
    runLoad(5);
    assertThat(countActiveReplicas(slowBroker))
        .isBetween(initialReplicaCount / 4, 3 * initialReplicaCount / 4);

    fixture.runSeconds(360);
    assertThat(countActiveReplicas(slowBroker)).isZero();
  }

  @Test
  void relievesRarelyWrittenRangesThatTogetherCarryManyAppends() {
    runQuietLoad(40);
    SimulatedBroker slowBroker = brokers.getFirst();
    slowBroker.getMachine().setNetworkDelay(Duration.ofMillis(40));
    runQuietLoad(12);
    long initialBytes = ClusterFixture.getMetric(slowBroker, "appended_bytes");
    runQuietLoad(5);

    assertThat(ClusterFixture.getMetric(slowBroker, "appended_bytes")).isEqualTo(initialBytes);
  }

  @Test
  void degradesNoBrokerForShortPausesOfFewSeconds() {
    for (SimulatedBroker broker : brokers) {
      injectPauses(broker, 5, /* minMillis= */ 30, /* maxMillis= */ 100, 0.35);
      runLoad(5);
    }

    assertThat(fixture.sumCounter("degradations")).isZero();
  }

  @Test
  void degradesBrokerWithLastingShortPausesWithinTenSeconds() {
    injectPauses(brokers.getFirst(), 10, /* minMillis= */ 30, /* maxMillis= */ 100, 0.35);
    runLoad(10);

    assertThat(ClusterFixture.getMetric(brokers.getFirst(), "degraded")).isEqualTo(1);
  }

  @Test
  void sendsFewProbesWhileAllBrokersAreSlow() {
    brokers.forEach(
        broker -> injectPauses(broker, 80, /* minMillis= */ 5, /* maxMillis= */ 60, 0.35));
    runLoad(20);
    long initialProbeCount = fixture.sumCounter("degradation_probes");
    runLoad(60);

    assertThat(fixture.sumCounter("degradations")).isZero();
    assertThat((fixture.sumCounter("degradation_probes") - initialProbeCount) / 60 / BROKER_COUNT)
        .as("probes per broker and second")
        .isLessThan(25);
  }

  /** Pauses {@code broker} for about {@code pausedShare} of the next {@code seconds}. */
  private void injectPauses(
      SimulatedBroker broker, int seconds, int minMillis, int maxMillis, double pausedShare) {
    for (long startMillis = 0; startMillis < seconds * 1000L; ) {
      int pauseMillis = fixture.simulator.getRandom().nextInt(minMillis, maxMillis);
      fixture.cluster.scheduleTask(
          Duration.ofMillis(startMillis), () -> ClusterFixture.setPaused(List.of(broker), true));
      fixture.cluster.scheduleTask(
          Duration.ofMillis(startMillis + pauseMillis),
          () -> ClusterFixture.setPaused(List.of(broker), false));
      startMillis += (long) (pauseMillis / pausedShare);
    }
  }

  private long countRolls() {
    return fixture.sumCounter("replication_planned_rolls");
  }

  private static int countActiveReplicas(SimulatedBroker broker) {
    return broker.findMembership().orElseThrow().getLocalMember().load().getActiveReplicaCount();
  }

  private void createTopic(String name, int rangeCount) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(name, rangeCount, Map.of(), callback));
  }

  private void runLoad(int seconds) {
    for (int i = 0; i < seconds * RECORDS_PER_SECOND; i++) {
      sendRecord("busy", fixture.simulator.getRandom().nextInt(BUSY_RANGE_COUNT));
      fixture.simulator.runFor(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
    }
  }

  /** Also appends to each quiet range about once in 30 s. */
  private void runQuietLoad(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < QUIET_RANGE_COUNT / 30; i++) {
        sendRecord("quiet", fixture.simulator.getRandom().nextInt(QUIET_RANGE_COUNT));
      }
      runLoad(1);
    }
  }

  private void sendRecord(String topic, int rangeIndex) {
    long startNanos = fixture.simulator.getNanoTime();
    producer.send(
        ProducerRecord.of(topic, new byte[100]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            maxLatencyNanos =
                Math.max(maxLatencyNanos, fixture.simulator.getNanoTime() - startNanos);
          }

          @Override
          public void onFailed(Failure failure) {
            fixture.appendFailures.add(failure);
          }
        });
  }
}
