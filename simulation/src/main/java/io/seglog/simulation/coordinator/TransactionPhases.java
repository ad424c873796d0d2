package io.seglog.simulation.coordinator;

import io.seglog.history.History;
import io.seglog.history.Violation;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The phases of a seed with a {@link TransactionWorkload}. Each throws after a violation. */
final class TransactionPhases {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Sampler sampler;
  private final History history;

  TransactionPhases(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    sampler = cluster.getSampler();
    history = cluster.getHistory();
  }

  void startCluster() {
    IntStream.range(0, cluster.getProfile().brokerCount()).forEach(_ -> cluster.addBroker());
    cluster.getOperator().initializeCluster();
    simulator.getNetwork().setLatency(Duration.ofNanos(20_000), sampler.drawDuration(0.1, 5));
    awaitRecovery();
  }

  /** Injects random faults or stops each shard in turn, and waits until all brokers are back. */
  void runWithFaults() {
    if (sampler.drawBoolean(0.15)) {
      stopEachShard();
    } else {
      new FaultInjector(cluster)
          .runWithFaults(
              sampler.drawElements(
                  List.of(FaultType.values()), (int) sampler.drawLogUniform(2, 16)),
              sampler.drawDuration(8000, 40_000));
    }
    awaitRecovery();
  }

  /** Waits for 20 further commits. */
  void awaitCommits(TransactionWorkload workload) {
    long minCommitCount = history.getTransactions().countCommits() + 20;
    awaitAbsence(() ->
        history.getTransactions().countCommits() >= minCommitCount
            ? Optional.empty()
            : Optional.of(
                "no transaction commits: "
                    + workload.producers.stream()
                        .flatMap(producer -> producer.findRunningOperation().stream())
                        .toList()));
  }

  /** Stops the workload, reads everything again, and checks the history. */
  void verifyFinalState(TransactionWorkload workload) {
    workload.isRunning = false;
    for (TransactionTopic topic : workload.topics) {
      if (topic.isRecreated()) {
        // A delayed request to delete it may have followed the last creation.
        simulator.<Boolean>awaitResult(
            done -> workload.createTopic(topic, () -> done.accept(true)));
      }
    }
    workload.producers.forEach(producer -> awaitAbsence(producer::findRunningOperation));
    if (sampler.drawBoolean(0.3)) {
      cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
      cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
      awaitRecovery();
    }
    // This covers the longest transaction timeout, and the 10 s in which a range notices it.
    simulator.runFor(Duration.ofSeconds(35));
    workload.addReaders();
    for (TransactionTopic topic : workload.topics) {
      long endOffset = findEndOffset(workload, topic, Isolation.READ_UNCOMMITTED);
      history
          .getTransactions()
          .recordFinalOffsets(
              topic.name, findEndOffset(workload, topic, Isolation.READ_COMMITTED), endOffset);
      awaitReaders(workload, topic, endOffset);
    }
    workload.producers.forEach(producer ->
        simulator.<Boolean>awaitResult(done -> producer.fetchPosition(() -> done.accept(true))));
    simulator.runFor(Duration.ofSeconds(10));
    workload.readers.forEach(RandomReader::recordEnd);
    history.checkHistory();
  }

  void awaitReaders(TransactionWorkload workload, TransactionTopic topic, long endOffset) {
    workload.readers.stream()
        .filter(reader -> reader.topic.equals(topic))
        .forEach(reader -> awaitAbsence(() -> reader.findLag(endOffset)));
  }

  long findEndOffset(TransactionWorkload workload, TransactionTopic topic, Isolation isolation) {
    Result<Long> result = requestEndOffset(workload, topic, isolation);

    if (result.isFailure()) {
      throw new AssertionError(
          "the end of topic=%s with isolation=%s is unknown: %s"
              .formatted(topic.name, isolation, result));
    }
    return result.getValue();
  }

  Result<Long> requestEndOffset(
      TransactionWorkload workload, TransactionTopic topic, Isolation isolation) {
    return simulator
        .<Result<FindOffsetResponse>>awaitResult(done ->
            workload.admin.findOffset(
                topic.getRange(), ClientMethods.LATEST_TIMESTAMP, isolation, done))
        .map(FindOffsetResponse::getOffset);
  }

  /** Waits until every broker is ready, and every operator action is complete. */
  void awaitRecovery() {
    awaitAbsence(() -> {
      cluster.getOperator().repeatExclusions();
      return cluster.getBrokers().stream()
          .filter(broker -> !broker.isReady())
          .map(broker -> broker + " is not ready")
          .findFirst()
          .or(cluster.getOperator()::completeActions);
    });
  }

  /** Runs until {@code problemFinder} finds nothing. */
  void awaitAbsence(Supplier<Optional<String>> problemFinder) {
    long deadlineNanos = cluster.getNanoTime() + TIMEOUT.toNanos();
    for (Optional<String> problem = problemFinder.get();
        problem.isPresent();
        problem = problemFinder.get()) {
      if (cluster.getNanoTime() > deadlineNanos) {
        cluster.getBrokers().forEach(SimulatedBroker::logShardReplicas);
        history.addViolation(Violation.Kind.UNAVAILABLE, problem.get());
      }
      if (history.hasViolations()) {
        throw new AssertionError("the seed has violations");
      }
      simulator.runFor(Duration.ofMillis(500));
    }
  }

  private void stopEachShard() {
    for (int shardId = 0; shardId < cluster.getProfile().shardCount(); shardId++) {
      List<Integer> voterIds = cluster.getShardMap().listShards().get(shardId).getVoterIdsList();
      for (int brokerId : sampler.drawElements(voterIds, voterIds.size() / 2 + 1)) {
        cluster.findBroker(brokerId).ifPresent(broker -> broker.getMachine().killProcess());
      }
      simulator.runFor(sampler.drawDuration(1000, 15_000));
      cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
      awaitRecovery();
      simulator.runFor(sampler.drawDuration(100, 3000));
    }
  }
}
