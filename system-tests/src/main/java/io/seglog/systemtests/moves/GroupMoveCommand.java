package io.seglog.systemtests.moves;

import io.seglog.cli.command.Converters;
import io.seglog.cli.launcher.ClusterOptions;
import io.seglog.cli.launcher.Ports;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dev/check-group-moves}. */
@Command(
    name = "check-group-moves",
    description = "Measures consumer groups while brokers restart, join, leave and crash.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class GroupMoveCommand implements Callable<Integer> {
  private static final int BROKER_COUNT = 3;
  private static final int ADDED_BROKER_COUNT = 2;
  private static final long MAX_PLANNED_PAUSE_MILLIS = 1000;
  private static final long MAX_CRASH_PAUSE_MILLIS = 10_000;

  /**
   * sarama 1.22 sleeps for 2 s before it changes brokers, and again if the new one has restarted
   * since it last used it. No response avoids that, and it does the same on Kafka.
   */
  private static final long OLD_SARAMA_BACKOFF_MILLIS = 2 * 2000;

  /** Longer than the session timeouts of sarama and the Python clients. */
  static final Duration SETTLE_TIME = Duration.ofSeconds(12);

  @Option(names = "--libraries", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  List<Library> libraries =
      Stream.of(Library.values())
          .filter(library -> Files.exists(Path.of(library.getProgram().getFirst())))
          .collect(Collectors.toCollection(ArrayList::new));

  @Option(
      names = "--groups",
      converter = Converters.Count.class,
      description = "Groups per library.")
  int groupCount = 2;

  @Option(
      names = "--idle-groups",
      converter = Converters.Count.class,
      description = "Instead, moves this many native groups that only send heartbeats.")
  @Nullable Integer idleGroupCount;

  @Option(
      names = "--idle-members",
      converter = Converters.Count.class,
      description = "Members per group, with --idle-groups.")
  int idleMemberCount = 1;

  @Option(
      names = "--base-port",
      converter = Converters.Index.class,
      description = "The brokers' first port; 0 finds free ones.")
  int basePort;

  private int failureCount;

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
    System.exit(
        new CommandLine(new GroupMoveCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  /** Restarts each broker gracefully, as an operator would. */
  static void restartBrokers(TestCluster cluster) {
    for (int brokerId : cluster.getBrokerIds()) {
      cluster.getLauncher().restartBrokers(List.of(brokerId), TestCluster.TIMEOUT);
      cluster.waitUntilHealthy();
    }
  }

  @Override
  public Integer call() throws IOException {
    int firstPort =
        basePort == 0 ? Ports.findFreeBasePort(BROKER_COUNT + ADDED_BROKER_COUNT) : basePort;
    try (var cluster = new TestCluster(BROKER_COUNT, ClusterOptions.createDefault(firstPort))) {
      cluster.retainLogs();
      cluster.startCluster();
      if (idleGroupCount != null) {
        new IdleGroupCheck(cluster, idleGroupCount, idleMemberCount, this::printResult).runCheck();
      } else {
        checkLibraries(cluster);
      }
    }
    System.out.println(failureCount + " results are outside their limits");
    return failureCount == 0 ? 0 : 1;
  }

  private void checkLibraries(TestCluster cluster) throws IOException {
    try (var workload = new GroupWorkload(cluster)) {
      for (Library library : libraries) {
        workload.startGroups(library, groupCount);
        // Dozens of processes that start at once can starve the brokers of a small host.
        workload.measureChange(() -> {}, Duration.ZERO);
      }
      workload.measureChange(() -> {}, SETTLE_TIME);
      workload.takeMaxAppendMillis();
      measurePhase(workload, "no change", /* isPlanned= */ true, () -> {});
      measurePhase(
          workload, "rolling restart", /* isPlanned= */ true, () -> restartBrokers(cluster));
      measurePhase(
          workload,
          "added brokers",
          /* isPlanned= */ true,
          () -> cluster.addBrokers(ADDED_BROKER_COUNT));
      measurePhase(
          workload,
          "decommission",
          /* isPlanned= */ true,
          () -> {
            cluster.runCommand("broker decommission 0").requireSuccess();
            cluster.stopBrokers(List.of(0));
          });
      // Every group's coordinator is one of these.
      for (int brokerId = 1; brokerId < BROKER_COUNT + ADDED_BROKER_COUNT; brokerId++) {
        List<Integer> brokerIds = List.of(brokerId);
        measurePhase(
            workload,
            "SIGKILL of " + brokerId,
            /* isPlanned= */ false,
            () -> cluster.killBrokers(brokerIds));
        measurePhase(
            workload,
            "return of " + brokerId,
            /* isPlanned= */ true,
            () -> {
              cluster.restartBrokers(brokerIds);
              cluster.waitUntilHealthy();
            });
      }
    }
  }

  private void measurePhase(
      GroupWorkload workload, String phase, boolean isPlanned, Runnable change) {
    workload
        .measureChange(change, SETTLE_TIME)
        .forEach((library, figures) -> {
          boolean isUndisturbed = figures.rebalanceCount() == 0 && figures.redeliveredCount() == 0;
          long backoffMillis = library == Library.SARAMA ? OLD_SARAMA_BACKOFF_MILLIS : 0;
          boolean isWithinPauseLimit =
              figures.maxPauseMillis() <= MAX_PLANNED_PAUSE_MILLIS + backoffMillis;
          printResult(
              "%-16s %-21s %s".formatted(phase, library, figures),
              figures.skippedCount() == 0
                  && (isPlanned
                      ? isUndisturbed && isWithinPauseLimit
                      : figures.maxPauseMillis() <= MAX_CRASH_PAUSE_MILLIS));
        });
    System.out.printf(
        "%-16s %-21s maxAppendMillis=%d%n", phase, "producer", workload.takeMaxAppendMillis());
  }

  private void printResult(String text, boolean isWithinLimits) {
    System.out.println(text + (isWithinLimits ? "" : "  OUTSIDE LIMITS"));
    failureCount += isWithinLimits ? 0 : 1;
  }
}
