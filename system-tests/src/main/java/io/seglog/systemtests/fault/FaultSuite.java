package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.common.ClientConfig;
import io.seglog.history.History;
import io.seglog.history.Violation;
import io.seglog.simulation.cluster.Sampler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: starts clients, lets faults happen, reads everything back and checks the history. */
public final class FaultSuite {
  private static final Logger LOG = LoggerFactory.getLogger(FaultSuite.class);

  private interface FaultPhase {
    void runFaults() throws IOException, InterruptedException;
  }

  private final SuiteOptions options;
  private final Recording recording = new Recording();
  private final List<RecordingClients> clients = new ArrayList<>();
  private final String topicPrefix =
      "fault-suite-" + Long.toString(System.currentTimeMillis(), 36) + "-";

  public FaultSuite(SuiteOptions options) {
    this.options = options;
  }

  /** Returns the numbers of faults and of client operations, by kind. */
  public Map<String, Long> getEventCounts() {
    return recording.getEventCounts();
  }

  /** Starts local brokers, and injects each of the faults at least once. */
  public List<Violation> runOnLocalCluster(int brokerCount, FaultOptions faults)
      throws IOException, InterruptedException {
    try (FaultCluster cluster = faults.createCluster(brokerCount)) {
      cluster.addRelays(brokerCount);
      cluster.startCluster();
      recording.setProcessCheck(cluster::requireNoUnexpectedExit);
      List<Violation> violations =
          recordAndCheck(
              cluster.createClientConfig(),
              cluster.getKafkaEndpoint(),
              () -> injectFaults(cluster, faults),
              cluster::findMissingCopies);
      if (!violations.isEmpty()) {
        cluster.retainLogs();
        logDiagnostics(cluster, violations.getFirst());
      }
      return violations;
    }
  }

  /** Runs the clients against a cluster into which the caller injects faults. */
  public List<Violation> runOnExternalCluster(ClientConfig config, String kafkaBootstrap)
      throws InterruptedException {
    return recordAndCheck(
        config,
        new KafkaEndpoint(kafkaBootstrap, null),
        () -> Polling.waitUntil(options.duration(), recording.getHistory()::hasViolations),
        Optional::empty);
  }

  private List<Violation> recordAndCheck(
      ClientConfig config,
      KafkaEndpoint kafkaEndpoint,
      FaultPhase faultPhase,
      Supplier<Optional<String>> idleProblemFinder)
      throws InterruptedException {
    History history = recording.getHistory();
    try {
      for (SuiteOptions.Protocol protocol : options.protocols()) {
        clients.add(
            switch (protocol) {
              case NATIVE -> new NativeClients(recording, config, options, topicPrefix);
              case KAFKA -> new KafkaClients(recording, kafkaEndpoint, options, topicPrefix);
              case TRANSACTIONS ->
                  new TransactionClients(recording, config, kafkaEndpoint, options, topicPrefix);
            });
      }
      clients.forEach(RecordingClients::startOperations);
      awaitProgress();
      LOG.info("Recording operations on the topics {}*", topicPrefix);
      faultPhase.runFaults();
      awaitProgress();
      clients.forEach(RecordingClients::stopOperations);
      recording.awaitAbsence(idleProblemFinder);
      LOG.info("Reading all records back");
      history.beginFinalReads();
      clients.forEach(RecordingClients::readAllRanges);
      history.checkHistory();
    } catch (AssertionError | IOException | RuntimeException e) {
      if (!history.hasViolations()) {
        recording.recordException(e);
      }
    } finally {
      clients.forEach(RecordingClients::close);
    }
    return history.getViolations();
  }

  private void injectFaults(FaultCluster cluster, FaultOptions faults)
      throws IOException, InterruptedException {
    var sampler = new Sampler(new SplittableRandom(options.seed()));
    var injector = new ProcessFaultInjector(cluster, sampler, this::awaitProgress);
    List<ProcessFaultType> faultTypes = faults.faultTypes;
    var remainingTypes = new ArrayDeque<ProcessFaultType>();
    recording.awaitAbsence(cluster::findProblem);
    var splits = new ConcurrentSplits(cluster.getAdmin(), faults.splitsPerFault, options.seed());
    long deadlineNanos = System.nanoTime() + options.duration().toNanos();
    for (int round = 1;
        round <= faultTypes.size() || System.nanoTime() - deadlineNanos < 0;
        round++) {
      if (remainingTypes.isEmpty()) {
        remainingTypes.addAll(sampler.drawElements(faultTypes, faultTypes.size()));
      }
      ProcessFaultType type = remainingTypes.remove();
      LOG.info("Round {}: {}", round, type);
      recording.countEvent("fault_" + type);
      splits.startSplits();
      injector.runFault(type);
      awaitProgress();
      recording.awaitAbsence(splits::findProblem);
      recording.awaitAbsence(cluster::findProblem);
    }
    getEventCounts().put("shard_splits", (long) splits.getSplitCount());
    cluster
        .findContainedException()
        .ifPresent(message ->
            recording.getHistory().addViolation(Violation.Kind.UNEXPECTED_FAILURE, message));
  }

  private void logDiagnostics(FaultCluster cluster, Violation violation) {
    LOG.info("{}", cluster.runCommand("cluster status --timeout 10s").output());
    Matcher topicName = Pattern.compile(topicPrefix + "[\\w-]+").matcher(violation.message());
    if (topicName.find()) {
      LOG.info(
          "{}", cluster.runCommand("topic describe --timeout 10s " + topicName.group()).output());
    }
  }

  private void awaitProgress() {
    clients.forEach(RecordingClients::awaitProgress);
  }
}
