package io.seglog.simulation.register;

import io.seglog.protocol.message.RegisterKey;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.register.SimulatedAcceptors.Caller;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Runs one seed of {@link SimulatedAcceptors} with faults and recoveries, and describes a violation
 * of linearizability. Its signature has only JDK types, so it can be called across class loaders.
 */
public final class RegisterSchedule implements LongFunction<Optional<String>> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Override
  public Optional<String> apply(long seed) {
    return runSchedule(seed, /* lostShardCount= */ 0);
  }

  /**
   * Recovers {@code lostShardCount} neighbors as the callers start, so their rebuilds run under
   * load although no value is lost. Of two, one stays reachable in its previous generation.
   */
  static Optional<String> runSchedule(long seed, int lostShardCount) {
    int shardCount = seed % 4 == 0 ? 6 : 3;
    var acceptors = new SimulatedAcceptors(seed, shardCount);
    Sampler sampler = acceptors.sampler;
    acceptors.faultProbability = sampler.drawElement(List.of(0.03, 0.1, 0.2));
    acceptors.tickInterval = sampler.drawDuration(2, 30);
    var workload =
        new RegisterWorkload(
            sampler,
            IntStream.range(0, sampler.drawElement(List.of(1, 1, 2, 5)))
                .mapToObj(_ -> sampler.drawInteger(0, 3) << 29)
                .toList());
    acceptors.simulator.runFor(Duration.ofSeconds(1));
    IntStream.range(0, lostShardCount).forEach(acceptors::recoverShard);
    IntStream.range(1, lostShardCount).forEach(acceptors::stopPreviousGeneration);
    double maxPauseMillis = sampler.drawElement(List.of(2, 30, 100));
    for (int index = sampler.drawInteger(2, 4); index > 0; index--) {
      Caller caller = acceptors.addCaller();
      for (int count = sampler.drawInteger(1, 2); count > 0; count--) {
        workload.startCaller(caller.client(), caller.environment().eventLoop(), maxPauseMillis);
      }
    }
    for (int round = 0; round < 20; round++) {
      acceptors.simulator.runFor(sampler.drawDuration(20, 400));
      int shardId = sampler.drawInteger(0, shardCount - 1);
      // Only the shards that share no interval may lose their data at the same time.
      if (IntStream.of(-2, -1, 1, 2)
          .noneMatch(
              offset -> acceptors.isRebuilding(Math.floorMod(shardId + offset, shardCount)))) {
        acceptors.recoverShard(shardId);
      }
    }
    workload.stopCallers();
    acceptors.faultProbability = 0;
    acceptors.tickInterval = Duration.ofMillis(200);
    Optional<String> violation = workload.findViolation();
    if (violation.isEmpty()) {
      verifyProgress(acceptors, workload);
    }
    return violation.or(workload::findViolation).map(text -> "seed " + seed + ": " + text);
  }

  /** Every rebuild finishes, every key can be deleted, and no entry remains. */
  private static void verifyProgress(SimulatedAcceptors acceptors, RegisterWorkload workload) {
    acceptors.simulator.runFor(Duration.ofSeconds(2));
    acceptors.simulator.runUntil(
        () -> IntStream.range(0, acceptors.tables.size()).noneMatch(acceptors::isRebuilding),
        TIMEOUT);
    Caller caller = acceptors.addCaller();
    for (RegisterKey key : workload.listKeys()) {
      acceptors.simulator.<Boolean>awaitResult(
          done -> workload.updateValue(caller.client(), key, true, () -> done.accept(true)));
    }
    acceptors.simulator.runUntil(() -> acceptors.sumSizeBytes() == 0, TIMEOUT);
  }
}
