package io.seglog.simulation.locality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Teams with random topic names gather on few leaders, and the load stays even. */
class LocalityTest {
  private static final int BROKER_COUNT = 15;
  private static final long SEED = Long.getLong("simulation.seed", 1);

  @ParameterizedTest
  @CsvSource({"PLAIN, 2, 15", "SHARED_TOPIC, 8, 15", "PLAIN, 2, 9", "SHARED_TOPIC, 8, 9"})
  void keepsEachTeamOnTwoLeadersNearItsProducers(
      TeamProfile.Variant variant, int seconds, int brokerCount) {
    assertThat(
            measureLeadersPerTeam(
                createSimulation(variant, brokerCount, SEED), seconds, brokerCount))
        .isLessThanOrEqualTo(2);
  }

  /** Chance repetitions in the shared topic must not relate two teams' writers. */
  @Test
  void keepsEachTeamOnTwoOfNineLeadersBesideSharedTopic() {
    List<Double> leaderCounts =
        LongStream.rangeClosed(1, 8)
            .mapToObj(seed -> createSimulation(TeamProfile.Variant.SHARED_TOPIC, 9, seed))
            .map(simulation -> measureLeadersPerTeam(simulation, 8, 9))
            .toList();

    assertThat(leaderCounts).allMatch(count -> count <= 2);
  }

  /** Also checks the other properties of a settled placement. */
  private static double measureLeadersPerTeam(
      LocalitySimulation simulation, int seconds, int brokerCount) {
    assertThat(simulation.runLoad(2).leadersPerTeam().getMax()).isEqualTo(2);
    simulation.runLoad(seconds);

    LocalitySample sample = simulation.runLoad(3);

    assertThat(sample.nearbyShare()).isGreaterThan(0.8);
    assertThat(sample.followerLinksPerBroker()).isLessThan(3);
    assertThat(sample.leaderLoad().getMax()).isLessThan(1.35);
    assertThat(sample.rollCount()).isLessThan(brokerCount);
    return sample.leadersPerTeam().getAverage();
  }

  @Test
  void gathersTeamsThatStartScattered() {
    LocalitySimulation simulation = createSimulation(TeamProfile.Variant.SCATTERED);
    assertThat(simulation.runLoad(2).leadersPerTeam().getAverage()).isGreaterThan(10);
    simulation.runLoad(22);

    LocalitySample sample = simulation.runLoad(3);

    assertThat(sample.leadersPerTeam().getAverage()).isLessThanOrEqualTo(2);
    assertThat(sample.leaderLoad().getMax()).isLessThan(1.35);
  }

  @Test
  void givesNewBrokersHalfTheirShareWithoutScatteringTeams() {
    LocalitySimulation simulation = createSimulation(TeamProfile.Variant.PLAIN);
    simulation.runLoad(8);
    IntStream.range(0, 3).forEach(_ -> simulation.getCluster().addBroker());
    assertThat(simulation.runLoad(20).maxMillis()).isLessThan(250);

    LocalitySample sample = simulation.runLoad(4);

    assertThat(sample.leaderLoad().getMin()).isGreaterThan(0.5);
    assertThat(sample.writeLoad().getMin()).isGreaterThan(0.5);
    assertThat(sample.leadersPerTeam().getAverage()).isLessThan(3);
  }

  private static LocalitySimulation createSimulation(TeamProfile.Variant variant) {
    return createSimulation(variant, BROKER_COUNT, SEED);
  }

  private static LocalitySimulation createSimulation(
      TeamProfile.Variant variant, int brokerCount, long seed) {
    return new LocalitySimulation(
        seed,
        brokerCount,
        /* loopCount= */ 1,
        new TeamProfile(
            brokerCount,
            /* topicsPerTeam= */ 10,
            /* recordsPerSecond= */ 300,
            /* readerCount= */ 0,
            variant));
  }
}
