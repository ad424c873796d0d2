package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.failover.LoadedCluster.TrackedRange;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cost of a data center outage on brokers that are 70% busy, with traffic on every range. */
class FailoverCostTest {
  private static final Duration MAX_FAILOVER_STALL = Duration.ofSeconds(2);

  private static final Duration MAX_SINGLE_OUTAGE_STALL = Duration.ofMillis(1500);

  private static final Duration MAX_OTHER_STALL = Duration.ofMillis(100);

  /** Load balancing starts to refill the returned brokers after 30 s, at one roll per move. */
  private static final int SETTLING_SECONDS = 25;

  private final LoadedCluster cluster = new LoadedCluster();
  private final ClusterFixture fixture = cluster.fixture;
  private final List<SimulatedBroker> datacenter =
      fixture.cluster.listNeighbors(
          fixture.cluster.getBrokers().getLast(), List.of(BrokerSettings.DATACENTER));
  private Map<String, Long> initialCounts = Map.of();

  @BeforeEach
  void cutDatacenterOff() {
    cluster.limitCpu(0.7);
    cluster.startMeasurement();
    assertThat(cluster.ranges.stream().filter(range -> !keepsLeader(range)).count())
        .isGreaterThan(cluster.ranges.size() * 3L / 10);
    initialCounts = fixture.cluster.sumCounters();
    cluster.isolateBrokers(datacenter);
  }

  @Test
  void shortOutageSealsOnlyTheSegmentsOfLostLeaders() {
    fixture.runSeconds(15);
    assertThat(sumTwoCopyBytes()).isPositive();
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(SETTLING_SECONDS);

    assertStallsWithinLimits();
    assertThat(sumTwoCopyBytes()).isZero();
    assertThat(countPerRange("replication_recoveries")).isLessThan(0.4);
    // Besides the seals, returned replicas report that they are complete.
    assertThat(countPerRange("shard_commands")).isLessThan(1);
    assertThat(countPerRange("shard_reads")).isLessThan(2);
    cluster.visitRoutes((range, route) ->
        assertThat(route.getEpoch() - range.initialRoute.getEpoch())
            .isEqualTo(keepsLeader(range) ? 0 : 1));
    cluster.stopAndVerify();
  }

  @Test
  void longOutageRestoresThreeCopiesAndReturnsWithoutStall() {
    fixture.runSeconds(50);
    assertThat(sumTwoCopyBytes()).isZero();
    // Nothing else happens until the return, and the full load would take minutes to simulate.
    cluster.setSendInterval(Duration.ofSeconds(25));
    fixture.runSeconds(547);
    cluster.setSendInterval(LoadedCluster.FULL_LOAD_INTERVAL);
    fixture.runSeconds(3);
    long voterChangeCount = fixture.sumCounter("raft_configuration_changes");
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(SETTLING_SECONDS);

    assertStallsWithinLimits();
    assertThat(fixture.sumCounter("raft_configuration_changes")).isEqualTo(voterChangeCount);
    List<Integer> returnedIds = datacenter.stream().map(SimulatedBroker::getId).toList();
    cluster.visitRoutes((range, route) -> {
      assertThat(route.getFollowerIdsList()).containsAnyElementsOf(returnedIds);
      assertThat(route.getEpoch() - range.initialRoute.getEpoch())
          .isLessThanOrEqualTo(keepsLeader(range) ? 2 : 3);
    });
    cluster.stopAndVerify();
  }

  @Test
  void secondFailureDuringOutageLosesNothing() {
    fixture.runSeconds(7);
    fixture.cluster.getBrokers().getFirst().getMachine().cutPower();
    fixture.runSeconds(8);

    cluster.stopAndVerify();
    assertThat(cluster.findLongestStall(_ -> true)).isLessThan(MAX_FAILOVER_STALL);
  }

  private void assertStallsWithinLimits() {
    assertThat(cluster.findLongestStall(_ -> true)).isLessThan(MAX_SINGLE_OUTAGE_STALL);
    assertThat(cluster.findLongestStall(this::keepsLeader)).isLessThan(MAX_OTHER_STALL);
  }

  private double countPerRange(String counterName) {
    return (double) (fixture.sumCounter(counterName) - initialCounts.getOrDefault(counterName, 0L))
        / cluster.ranges.size();
  }

  /** Omits the leaders that were cut off, whose frozen segments others have sealed. */
  private long sumTwoCopyBytes() {
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !datacenter.contains(broker))
        .mapToLong(broker -> ClusterFixture.getMetric(broker, "replication_two_copy_bytes"))
        .sum();
  }

  private boolean keepsLeader(TrackedRange range) {
    return datacenter.stream().noneMatch(each -> each.getId() == range.initialRoute.getLeaderId());
  }
}
