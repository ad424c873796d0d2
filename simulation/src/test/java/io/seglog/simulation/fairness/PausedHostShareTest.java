package io.seglog.simulation.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hosts that lose CPU time delay appends without a queue, which no limit would shorten. */
class PausedHostShareTest {
  private static final int RANGE_COUNT = 60;

  private record Scenario(
      int brokerCount, int maxPauseMillis, int pausedPercent, boolean startsOverloaded) {}

  @ParameterizedTest
  @CsvSource({"3, 60, 45, false", "3, 60, 45, true", "6, 60, 45, true"})
  void keepsLatencyOfSteadyTenant(
      int brokerCount, int maxPauseMillis, int pausedPercent, boolean startsOverloaded) {
    var scenario = new Scenario(brokerCount, maxPauseMillis, pausedPercent, startsOverloaded);
    long unlimitedMillis = measureP99Millis(scenario, /* sharesAppends= */ false);

    long limitedMillis = measureP99Millis(scenario, /* sharesAppends= */ true);

    assertThat(limitedMillis).isLessThan(unlimitedMillis * 5 / 4);
  }

  private static long measureP99Millis(Scenario scenario, boolean sharesAppends) {
    var cluster = new SharedCluster(scenario.brokerCount(), 1, sharesAppends);
    cluster.createTopic("light.events", RANGE_COUNT);
    cluster.createTopic("busy.events", RANGE_COUNT);
    List<Long> latencies = new ArrayList<>();
    cluster.startSteadyLoad("light.events", RANGE_COUNT, 200, Duration.ofMillis(10), _ -> {});
    for (int index = 0; index < scenario.brokerCount(); index++) {
      cluster.startSteadyLoad(
          "busy.events", RANGE_COUNT, 1 << 10, Duration.ofNanos(400_000), latencies::add);
    }
    cluster.fixture.runSeconds(5);
    for (SimulatedBroker broker : cluster.getBrokers()) {
      repeatPauses(cluster.fixture, broker, scenario, new Random(broker.getId()));
    }
    if (scenario.startsOverloaded()) {
      setDiskBandwidth(cluster, 3_000_000);
      cluster.fixture.runSeconds(1);
      setDiskBandwidth(cluster, 200_000_000);
      cluster.fixture.runSeconds(3);
      assertThat(cluster.sumPauses().containsKey("busy.")).isEqualTo(sharesAppends);
    }
    latencies.clear();

    cluster.fixture.runSeconds(10);

    latencies.sort(null);
    return Duration.ofNanos(latencies.get(latencies.size() * 99 / 100)).toMillis();
  }

  private static void setDiskBandwidth(SharedCluster cluster, long bytesPerSecond) {
    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setBytesPerSecond(bytesPerSecond));
  }

  private static void repeatPauses(
      ClusterFixture fixture, SimulatedBroker broker, Scenario scenario, Random random) {
    long maxPauseNanos = Duration.ofMillis(scenario.maxPauseMillis()).toNanos();
    long pauseNanos = random.nextLong(maxPauseNanos / 3, maxPauseNanos);
    long meanRunNanos = pauseNanos * (100 - scenario.pausedPercent()) / scenario.pausedPercent();
    long runNanos = random.nextLong(meanRunNanos / 2, meanRunNanos * 3 / 2);
    ClusterFixture.setPaused(List.of(broker), true);
    fixture.simulator.schedule(
        Duration.ofNanos(pauseNanos), () -> ClusterFixture.setPaused(List.of(broker), false));
    fixture.simulator.schedule(
        Duration.ofNanos(pauseNanos + runNanos),
        () -> repeatPauses(fixture, broker, scenario, random));
  }
}
