package io.seglog.simulation.recovery;

import static io.seglog.simulation.recovery.RecoveryFixture.SMALL_SEGMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.server.recovery.ShardRecovery.Step;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.recovery.RecoveryFixture.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovers a shard under load, after a seeded kind of loss, with seeded crashes during the
 * recovery.
 */
class ShardRecoveryFaultTest {
  private enum Loss {
    RAFT_FILES,
    DISKS,
    /** The majority returns on its disks after the recovery. */
    OUTAGE,
    /** The majority keeps running, and the network heals after the recovery. */
    PARTITION
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 24));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsEveryStoredRecordAndReusesNoOffset(long seed) {
    Loss loss = List.of(Loss.values()).get((int) (seed % Loss.values().length));
    int minBrokerCount = loss == Loss.PARTITION ? 7 : loss == Loss.OUTAGE ? 5 : 3;
    var fixture = new RecoveryFixture(seed, new SplittableRandom(seed).nextInt(minBrokerCount, 10));
    Sampler sampler = fixture.cluster.getSampler();
    List<SimulatedBroker> majority = writeHistory(fixture, sampler.drawBoolean(0.7));
    List<SimulatedBroker> others = fixture.listOtherBrokers(majority);
    IntStream.range(0, 60).forEach(index -> fixture.sendRecord("early", index % 3, index));
    fixture.simulator.runFor(sampler.drawDuration(0, 30));
    Set<Position> expected =
        fixture.findStoredPositions(
            loss == Loss.RAFT_FILES ? fixture.cluster.getBrokers() : others);

    fixture.simulator.getNetwork().healPartitions();
    switch (loss) {
      case RAFT_FILES -> fixture.destroyRaftFiles(majority);
      case DISKS -> {
        majority.forEach(SimulatedBroker::wipeDisk);
        majority.forEach(SimulatedBroker::startIfStopped);
      }
      case OUTAGE -> majority.forEach(broker -> broker.getMachine().killProcess());
      case PARTITION -> fixture.partitionBrokers(majority);
    }
    recoverWithCrashes(
        fixture,
        others,
        List.of(Step.values()).get((int) (seed / Loss.values().length % Step.values().length)));
    fixture.simulator.getNetwork().healPartitions();
    majority.forEach(SimulatedBroker::startIfStopped);
    if (loss == Loss.DISKS) {
      majority.stream().filter(broker -> !broker.isReady()).forEach(fixture::excludeDestroyedDisk);
    }
    fixture.followAdviceUntilHealthy();
    fixture.awaitAppends();

    if (loss != Loss.DISKS) {
      assertThat(fixture.findStoredPositions(fixture.cluster.getBrokers()))
          .as("positions that some broker still stores")
          .containsAll(fixture.acknowledgedIds.keySet());
    }
    if (loss == Loss.RAFT_FILES) {
      assertThat(fixture.appendFailures).isEmpty();
      expected.addAll(fixture.acknowledgedIds.keySet());
    }
    var earlierPositions = Set.copyOf(fixture.acknowledgedIds.keySet());
    fixture.restartProducer();
    fixture
        .listTopics()
        .forEach(topic -> fixture.appendRecords(topic.getName(), topic.getRangeCount(), 12));
    fixture.acknowledgedIds.keySet().stream()
        .filter(position -> !earlierPositions.contains(position))
        .forEach(expected::add);
    fixture.verifyRecords(expected);
  }

  /** The survivors miss retention, compaction and a recreation, and three disks are destroyed. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateCleanupSeeds")
  void servesEveryStoredRecordAfterSurvivorsMissCleanup(long seed) {
    var fixture = new RecoveryFixture(seed, 9);
    fixture.createTopic("expiring", 2, Map.of("segment.bytes", "8192", "retention.bytes", "50000"));
    fixture.createTopic("compacted", 2, RecoveryFixture.COMPACTED_SEGMENTS);
    fixture.createTopic("recreated", 2, SMALL_SEGMENTS);
    appendKeyedRecords(fixture);
    List<SimulatedBroker> majority = fixture.listMajority();
    fixture.isolateMinority();
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic("recreated", callback));
    fixture.createTopic("recreated", 2, SMALL_SEGMENTS);
    fixture.restartProducer();
    appendKeyedRecords(fixture);
    var expected = new HashSet<>(fixture.verifyRecords(Set.of()).keySet());
    expected.retainAll(fixture.findStoredPositions(fixture.listOtherBrokers(majority)));
    majority.forEach(SimulatedBroker::wipeDisk);
    fixture.simulator.getNetwork().healPartitions();

    fixture.recoverShard();

    majority.forEach(fixture::excludeDestroyedDisk);
    majority.forEach(SimulatedBroker::startIfStopped);
    fixture.followAdviceUntilAvailable();
    fixture.verifyRecords(expected);
    fixture.resumeCleanup(false);
    fixture.followAdviceUntilHealthy();
    fixture.restartProducer();
    appendKeyedRecords(fixture);
    assertThat(fixture.appendFailures).isEmpty();
  }

  static LongStream generateCleanupSeeds() {
    return generateSeeds().filter(seed -> seed % 4 == 0);
  }

  private static void appendKeyedRecords(RecoveryFixture fixture) {
    for (int index = 0; index < 80; index++) {
      fixture.sendRecord("expiring", index % 2, index);
      fixture.sendRecord("compacted", index % 2, index % 30);
      fixture.sendRecord("recreated", index % 2, index);
    }
    fixture.awaitAppends();
    fixture.runSeconds(30);
  }

  /** Returns the majority of the voters. If {@code lags}, the others miss the later half. */
  private static List<SimulatedBroker> writeHistory(RecoveryFixture fixture, boolean lags) {
    fixture.createTopic("early", 3, SMALL_SEGMENTS);
    fixture.createTopic("grown", 2, SMALL_SEGMENTS);
    fixture.createTopic("idle", 2, Map.of("segment.ms", "1000"));
    fixture.appendRecords("early", 3, 20);
    fixture.appendRecords("grown", 2, 3);
    fixture.appendRecords("idle", 1, 3);
    fixture.runSeconds(5);
    List<SimulatedBroker> majority = fixture.listMajority();
    if (lags) {
      fixture.isolateMinority();
    }
    fixture.createTopic("late", 2, SMALL_SEGMENTS);
    fixture.alterTopic("grown", 4, Map.of());
    fixture.restartProducer();
    fixture.appendRecords("early", 3, 30);
    fixture.appendRecords("late", 2, 20);
    fixture.appendRecords("grown", 4, 3);
    fixture.appendRecords("idle", 2, 3);
    return majority;
  }

  /** Two operators run the command. A broker loses its power during {@code step}, twice. */
  private static void recoverWithCrashes(
      RecoveryFixture fixture, List<SimulatedBroker> brokers, Step step) {
    Sampler sampler = fixture.cluster.getSampler();
    var completions = new ArrayList<ShardGeneration>();
    var lastResults = new HashMap<Integer, Result<RecoverShardResponse>>();
    for (int operator : List.of(0, 1)) {
      fixture.startRecovery(
          operator == 0 ? fixture.admin : new AdminCore(fixture.client),
          0,
          result -> {
            lastResults.put(operator, result);
            if (RecoveryFixture.isComplete(result)) {
              completions.add(result.getValue().getGeneration());
            }
          });
    }
    for (int crashIndex = 0; crashIndex < 2; crashIndex++) {
      fixture.simulator.tryRunUntil(
          () -> !completions.isEmpty() || findCoordinator(brokers, step).isPresent(),
          Duration.ofMinutes(1));
      Optional<SimulatedBroker> coordinator = findCoordinator(brokers, step);
      fixture.simulator.runFor(sampler.drawDuration(0, 3));
      SimulatedBroker victim =
          coordinator
              .filter(_ -> sampler.drawBoolean(0.6))
              .orElseGet(() -> sampler.drawElement(brokers));
      victim.getMachine().cutPower();
      fixture.simulator.runFor(sampler.drawDuration(1, 1000));
      victim.startIfStopped();
    }
    fixture.simulator.tryRunUntil(() -> completions.size() == 2, Duration.ofMinutes(3));
    assertThat(completions).as("after the results %s", lastResults).hasSize(2);
  }

  static Optional<SimulatedBroker> findCoordinator(List<SimulatedBroker> brokers, Step step) {
    return brokers.stream()
        .filter(broker ->
            broker.findInstance().isPresent()
                && broker.getMachine().getProcess().getMetrics().getValue("shard_recovery_step")
                    == step.number)
        .findFirst();
  }
}
