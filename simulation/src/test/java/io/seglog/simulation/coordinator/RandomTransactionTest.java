package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.history.Violation;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import io.seglog.simulation.fault.RandomSplits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the history of a {@link TransactionWorkload} under the simulator's random faults. */
final class RandomTransactionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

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
    IntStream.range(0, cluster.getProfile().brokerCount()).forEach(_ -> cluster.addBroker());
    cluster.getOperator().initializeCluster();
    simulator.getNetwork().setLatency(Duration.ofNanos(20_000), sampler.drawDuration(0.1, 5));
    try {
      awaitRecovery(cluster);
      var workload = new TransactionWorkload(cluster);
      if (splitsShards) {
        new RandomSplits(cluster);
      }
      simulator.runFor(sampler.drawDuration(100, 5000));
      if (sampler.drawBoolean(0.15)) {
        stopEachShard(cluster);
      } else {
        new FaultInjector(cluster)
            .runWithFaults(
                sampler.drawElements(
                    List.of(FaultType.values()), (int) sampler.drawLogUniform(2, 16)),
                sampler.drawDuration(8000, 40_000));
      }
      awaitRecovery(cluster);
      long commitCount = cluster.getHistory().getTransactions().countCommits();
      awaitAbsence(
          cluster,
          () ->
              Optional.of("no transaction commits")
                  .filter(_ ->
                      cluster.getHistory().getTransactions().countCommits() < commitCount + 20));
      verifyFinalState(workload);
      assertThat(cluster.sumCounters().get("shard_splits") > 0).isEqualTo(splitsShards);
    } catch (AssertionError | RuntimeException e) {
      if (!cluster.getHistory().hasViolations()) {
        cluster.getHistory().addViolation(e);
      }
    }
    return cluster.getHistory().getViolations();
  }

  private static void stopEachShard(SimulatedCluster cluster) {
    Sampler sampler = cluster.getSampler();
    for (int shardId = 0; shardId < cluster.getProfile().shardCount(); shardId++) {
      List<Integer> voterIds = cluster.getShardMap().listShards().get(shardId).getVoterIdsList();
      for (int brokerId : sampler.drawElements(voterIds, voterIds.size() / 2 + 1)) {
        cluster.findBroker(brokerId).orElseThrow().getMachine().killProcess();
      }
      cluster.getSimulator().runFor(sampler.drawDuration(1000, 15_000));
      cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
      awaitRecovery(cluster);
      cluster.getSimulator().runFor(sampler.drawDuration(100, 3000));
    }
  }

  private static void verifyFinalState(TransactionWorkload workload) {
    SimulatedCluster cluster = workload.cluster;
    Simulator simulator = cluster.getSimulator();
    workload.isRunning = false;
    // A delayed request to delete it may have followed the last creation.
    simulator.<Boolean>awaitResult(
        done -> workload.createTopic(TransactionWorkload.RECREATED_TOPIC, () -> done.accept(true)));
    workload.producers.forEach(producer -> awaitAbsence(cluster, producer::findRunningOperation));
    if (cluster.getSampler().drawBoolean(0.3)) {
      cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
      cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
      awaitRecovery(cluster);
    }
    // This covers the longest transaction timeout, and the 10 s in which a range notices it.
    simulator.runFor(Duration.ofSeconds(35));
    workload.addReaders();
    for (String topic : TransactionWorkload.TOPICS) {
      long endOffset = findEndOffset(workload, topic, Isolation.READ_UNCOMMITTED);
      cluster
          .getHistory()
          .getTransactions()
          .recordFinalOffsets(
              topic, findEndOffset(workload, topic, Isolation.READ_COMMITTED), endOffset);
      workload.readers.stream()
          .filter(reader -> reader.range.topic().equals(topic))
          .forEach(reader -> awaitAbsence(cluster, () -> reader.findLag(endOffset)));
    }
    workload.producers.forEach(producer ->
        simulator.<Boolean>awaitResult(done -> producer.fetchPosition(() -> done.accept(true))));
    simulator.runFor(Duration.ofSeconds(10));
    workload.readers.forEach(RandomReader::recordEnd);
    cluster.getHistory().checkHistory();
  }

  private static long findEndOffset(
      TransactionWorkload workload, String topic, Isolation isolation) {
    Result<FindOffsetResponse> result =
        workload
            .cluster
            .getSimulator()
            .awaitResult(done ->
                workload.admin.findOffset(
                    new TopicRange(topic, 0), ClientMethods.LATEST_TIMESTAMP, isolation, done));
    assertThat(result).matches(Result::isSuccess);
    return result.getValue().getOffset();
  }

  private static void awaitRecovery(SimulatedCluster cluster) {
    awaitAbsence(
        cluster,
        () -> {
          cluster.getOperator().repeatExclusions();
          return cluster.getBrokers().stream()
              .filter(broker -> !broker.isReady())
              .map(broker -> broker + " is not ready")
              .findFirst()
              .or(cluster.getOperator()::completeActions);
        });
  }

  private static void awaitAbsence(
      SimulatedCluster cluster, Supplier<Optional<String>> problemFinder) {
    long deadlineNanos = cluster.getNanoTime() + TIMEOUT.toNanos();
    for (Optional<String> problem = problemFinder.get();
        problem.isPresent();
        problem = problemFinder.get()) {
      if (cluster.getNanoTime() > deadlineNanos) {
        cluster.getHistory().addViolation(Violation.Kind.UNAVAILABLE, problem.get());
      }
      assertThat(cluster.getHistory().getViolations()).isEmpty();
      cluster.getSimulator().runFor(Duration.ofMillis(500));
    }
  }
}
