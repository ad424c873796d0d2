package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.history.Violation;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.coordinator.TransactionTopic.Feature;
import io.seglog.simulation.fault.RandomSplits;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the history of a {@link TransactionWorkload} under the simulator's random faults. */
final class RandomTransactionTest {
  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 2));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void findsNoViolation(long seed) {
    assertThat(runSeed(seed)).isEmpty();
  }

  static LongStream generateSplitSeeds() {
    return generateSeeds().limit(Long.getLong("simulation.seeds", 1));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSplitSeeds")
  void findsNoViolationWhileShardsSplit(long seed) {
    assertThat(runSeed(seed, /* splitsShards= */ true)).isEmpty();
  }

  /** Lets {@link ParticipantMutationTest} require a wrong answer, and not only a stall or crash. */
  void findsNoWrongAnswer() {
    for (long seed = 1; seed <= 30; seed++) {
      assertThat(runSeed(seed))
          .extracting(Violation::kind)
          .doesNotContain(
              Violation.Kind.ABORTED_READ,
              Violation.Kind.LOST_COMMIT,
              Violation.Kind.TORN_TRANSACTION);
    }
  }

  static List<Violation> runSeed(long seed) {
    return runSeed(seed, /* splitsShards= */ false);
  }

  private static List<Violation> runSeed(long seed, boolean splitsShards) {
    var simulator = new Simulator(seed);
    var sampler = new Sampler(simulator.getRandom());
    var cluster = new SimulatedCluster(simulator, ClusterProfile.drawProfile(sampler, 3, 9));
    var phases = new TransactionPhases(cluster);
    try {
      phases.startCluster();
      var workload =
          new TransactionWorkload(
              cluster,
              List.of(
                  new TransactionTopic(cluster, "permanent", Set.of()),
                  new TransactionTopic(cluster, "compacted", Set.of(Feature.COMPACTED)),
                  new TransactionTopic(cluster, "trimmed", Set.of(Feature.TRIMMED)),
                  new TransactionTopic(cluster, "expiring", Set.of(Feature.EXPIRING)),
                  new TransactionTopic(cluster, "recreated", Set.of(Feature.RECREATED))));
      if (splitsShards) {
        new RandomSplits(cluster);
      }
      simulator.runFor(sampler.drawDuration(100, 5000));
      phases.runWithFaults();
      phases.awaitCommits(workload);
      phases.verifyFinalState(workload);
      assertThat(cluster.sumCounters().get("shard_splits") > 0).isEqualTo(splitsShards);
    } catch (AssertionError | RuntimeException e) {
      if (!cluster.getHistory().hasViolations()) {
        cluster.getHistory().addViolation(e);
      }
    }
    return cluster.getHistory().getViolations();
  }
}
