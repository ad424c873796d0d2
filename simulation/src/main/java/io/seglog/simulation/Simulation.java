package io.seglog.simulation;

import io.seglog.history.History;
import io.seglog.history.Violation;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import io.seglog.simulation.fault.RandomSplits;
import io.seglog.simulation.workload.Workload;
import io.seglog.simulation.workload.WorkloadTopic;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed: starts a cluster and a workload, runs rounds of a {@link Scenario}, requires the
 * cluster to heal after each, and finally reads everything back.
 */
public final class Simulation implements SeededSimulation {
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration READER_STALL_TIMEOUT = Duration.ofSeconds(30);

  /** Covers the age limit of a segment, and its recovery after the last power loss. */
  private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(30);

  private static final int CPU_LIMIT_SEED_PERIOD = 3;
  private static final int LARGE_VALUE_SEED_PERIOD = 10;

  /** One seed of each period has manual splits, and another has automatic ones. */
  private static final int SPLIT_SEED_PERIOD = 4;

  private final long seed;
  private final Simulator simulator;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final History history;

  public Simulation(long seed) {
    this.seed = seed;
    simulator = new Simulator(seed);
    var sampler = new Sampler(simulator.getRandom());
    scenario = Scenario.drawScenario(sampler);
    ClusterProfile profile = scenario.drawProfile(sampler);
    if (seed % SPLIT_SEED_PERIOD == 3) {
      profile =
          profile
              .withSetting(MetadataSettings.SPLIT_RANGES, 2)
              .withSetting(HostingSettings.SPLIT_INTERVAL, "5s");
    }
    cluster = new SimulatedCluster(simulator, profile);
    boolean hasLargeValues = seed % LARGE_VALUE_SEED_PERIOD == 0;
    if (seed % CPU_LIMIT_SEED_PERIOD == 0) {
      cluster.limitCpu();
    }
    workload = new Workload(cluster, "", hasLargeValues);
    if (sampler.drawBoolean(0.5)) {
      workload.addCompactedTopic();
    }
    history = cluster.getHistory();
    cluster.setClockJumpListener(workload::recordClockJump);
    simulator.getNetwork().setLatency(Duration.ofNanos(20_000), sampler.drawDuration(0.1, 10));
  }

  static String getScenarioName(long seed) {
    return Scenario.drawScenario(new Sampler(new Simulator(seed).getRandom()))
        .getClass()
        .getSimpleName();
  }

  @Override
  public Simulator getSimulator() {
    return simulator;
  }

  @Override
  public SimulationResult runSimulation() {
    try {
      startCluster();
      Optional<RandomSplits> splits =
          Optional.of(cluster).filter(_ -> seed % SPLIT_SEED_PERIOD == 1).map(RandomSplits::new);
      do {
        workload.getMonitor().requireAvailability(_ -> false, Duration.ZERO);
        workload.setRunning(true);
        splits.ifPresent(operator -> operator.setRunning(true));
        scenario.runRound(cluster, workload);
        splits.ifPresent(operator -> operator.setRunning(false));
        awaitHealing();
      } while (cluster.getSampler().drawBoolean(0.2));
      verifyRecords();
    } catch (AssertionError | RuntimeException e) {
      if (!history.hasViolations()) {
        history.addViolation(e);
      }
    }
    return SimulationResult.collectResult(seed, scenario.getClass().getSimpleName(), cluster);
  }

  private void startCluster() {
    ClusterProfile profile = cluster.getProfile();
    LOG.info("starting {}", profile);
    for (int i = 0; i < profile.brokerCount(); i++) {
      cluster.addBroker();
    }
    cluster.getOperator().initializeCluster();
    Sampler sampler = cluster.getSampler();
    if (!scenario.requiresAvailability() && sampler.drawBoolean(0.15)) {
      simulator.runFor(sampler.drawDuration(10, 1000));
      new FaultInjector(cluster)
          .runWithFaults(
              sampler.drawElements(FaultType.listTransientTypes(), 4),
              sampler.drawDuration(500, 5000));
    }
    awaitAbsence(this::findUnreadyBroker);
    workload.getMonitor().requireAvailability(_ -> true, PROGRESS_TIMEOUT);
    runOperations(workload::createTopics);
    workload.startClients(!scenario.requiresAvailability());
  }

  private void awaitHealing() {
    LOG.info("all faults have ended");
    simulator.runFor(cluster.getSampler().drawDuration(1, 3000));
    workload.setRunning(false);
    awaitAbsence(() -> {
      cluster.getOperator().repeatExclusions();
      return findUnreadyBroker();
    });
    awaitAbsence(cluster.getOperator()::completeActions);
    workload.resetProgress();
    awaitAbsence(workload::probeProducers);
    awaitAbsence(workload.getMonitor()::findRunningOperation);
    workload.getMonitor().requireAvailability(_ -> true, PROGRESS_TIMEOUT);
    runOperations(workload::lookUpTopics);
    var auditor = new ReplicaAuditor(cluster, workload);
    // A drain request that a partition delayed can arrive after the activation.
    awaitAbsence(() -> cluster.getOperator().completeActions().or(auditor::findProblem));
    awaitReaders();
  }

  private void verifyRecords() {
    if (cluster.getSampler().drawBoolean(0.5)) {
      LOG.info("cutting the power of all brokers before the final reads");
      cluster.getBrokers().forEach(broker -> broker.getMachine().cutPower());
      cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    }
    history.beginFinalReads();
    workload.readAllRanges();
    awaitReaders();
    runOperations(workload::lookUpTopics);
    history.checkHistory();
    awaitExpiry();
  }

  private void awaitExpiry() {
    var auditor = new ReplicaAuditor(cluster, workload);
    for (WorkloadTopic topic : workload.listExpiringTopics()) {
      awaitAbsence(
          () -> auditor.findRetainedRecords(topic), topic.getRetention().plus(EXPIRY_MARGIN));
    }
  }

  private Optional<String> findUnreadyBroker() {
    return cluster.getBrokers().stream()
        .filter(broker -> !broker.isReady())
        .map(broker -> broker + " is not ready")
        .findFirst();
  }

  /** Readers must catch up in time, and must not stall on the way. */
  private void awaitReaders() {
    Set<String> earlierStates = new HashSet<>();
    long deadlineNanos = simulator.getNanoTime() + PROGRESS_TIMEOUT.toNanos();
    while (workload.findLaggingReader().isPresent() && simulator.getNanoTime() < deadlineNanos) {
      workload.findLaggingReader().ifPresent(earlierStates::add);
      awaitAbsence(
          () -> workload.findLaggingReader().filter(earlierStates::contains), READER_STALL_TIMEOUT);
    }
    awaitAbsence(workload::findLaggingReader, Duration.ZERO);
  }

  private void runOperations(Runnable operations) {
    operations.run();
    awaitAbsence(workload.getMonitor()::findRunningOperation);
  }

  private void awaitAbsence(Supplier<Optional<String>> problemFinder) {
    awaitAbsence(problemFinder, PROGRESS_TIMEOUT);
  }

  /** Runs until {@code problemFinder} finds nothing. Throws at the timeout or any violation. */
  private void awaitAbsence(Supplier<Optional<String>> problemFinder, Duration timeout) {
    long deadlineNanos = simulator.getNanoTime() + timeout.toNanos();
    while (!history.hasViolations()) {
      Optional<String> problem = problemFinder.get();
      if (problem.isEmpty()) {
        return;
      }
      if (simulator.getNanoTime() > deadlineNanos) {
        cluster.getBrokers().forEach(SimulatedBroker::logShardReplicas);
        history.addViolation(
            Violation.Kind.UNAVAILABLE, "no progress without faults: " + problem.get());
      }
      simulator.tryRunUntil(history::hasViolations, POLL_INTERVAL);
    }
    throw new AssertionError("seed=" + seed + " has violations");
  }
}
