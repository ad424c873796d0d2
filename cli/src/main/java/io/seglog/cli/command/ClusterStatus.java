package io.seglog.cli.command;

import io.seglog.cli.command.BrokerCommand.BrokerRow;
import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.SegmentCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of {@code seglog cluster status}.
 *
 * @param available false if a problem makes operations fail, as opposed to reducing redundancy
 * @param problems each with the step that resolves it
 * @param unsafeToStop the reason, by broker id
 */
record ClusterStatus(
    String clusterId,
    boolean healthy,
    boolean available,
    int shardCount,
    List<Integer> unavailableShards,
    List<Integer> cleanupSuspendedShards,
    long topicCount,
    Segments segments,
    List<String> problems,
    Map<Integer, String> unsafeToStop,
    List<BrokerRow> brokers) {

  record Segments(long active, long sealed, long stalled, long underReplicated, long unreadable) {
    Segments(SegmentCounts counts) {
      this(
          counts.getActiveCount(),
          counts.getSealedCount(),
          counts.getStalledCount(),
          counts.getUnderReplicatedCount(),
          counts.getUnreadableCount());
    }
  }

  static void printStatus(ClientOptions options, Terminal terminal) {
    ClusterStatus status = queryStatus(options, findStoppedProcesses(options));
    if (options.json) {
      terminal.printJson(status);
    } else {
      status.printText(terminal);
    }
    if (!status.available) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS, "some appends, reads or lookups are unavailable");
    }
  }

  private static List<LocalBroker> findStoppedProcesses(ClientOptions options) {
    List<LocalBroker> localBrokers =
        options.findLocalCluster().map(ClusterState::brokers).orElse(List.of());
    List<LocalBroker> stoppedBrokers =
        localBrokers.stream()
            .filter(broker -> BrokerProcesses.findProcess(broker).isEmpty())
            .toList();
    if (!stoppedBrokers.isEmpty() && stoppedBrokers.size() == localBrokers.size()) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "the cluster is stopped; start it with: seglog cluster start --dir "
              + options.clusterDirectory);
    }
    return stoppedBrokers;
  }

  private static ClusterStatus queryStatus(
      ClientOptions options, List<LocalBroker> stoppedBrokers) {
    try (SeglogClient client = options.connectClient()) {
      DescribeClusterResponse cluster = client.getAdmin().describeCluster().join();
      var problems = new ArrayList<String>();
      for (LocalBroker broker : stoppedBrokers) {
        if (cluster.getBrokersList().stream()
            .anyMatch(
                member -> member.getInfo().getBrokerId() == broker.id() && !member.getLost())) {
          problems.add(
              "Broker %d is not running; see %s, and run: seglog cluster restart --dir %s --broker %d"
                  .formatted(broker.id(), broker.logFile(), options.clusterDirectory, broker.id()));
        }
      }
      ClusterHealth health = ClusterHealth.getDefaultInstance();
      if (cluster.getShardsCount() == 0) {
        problems.add(
            "The cluster has no shards; if it is new, run: seglog cluster init. If an earlier run"
                + " is unfinished, that command names the brokers that it awaits");
      } else {
        health = client.getAdmin().getClusterHealth().join();
        health.getProblemsList().forEach(problem -> problems.add(formatProblem(problem)));
      }
      return new ClusterStatus(
          cluster.getClusterId(),
          problems.isEmpty(),
          cluster.getShardsCount() > 0
              && health.getProblemsList().stream().noneMatch(Problem::getUnavailable),
          cluster.getShardsCount(),
          health.getUnavailableShardIdsList(),
          health.getCleanupSuspendedShardIdsList(),
          health.getCounts().getTopicCount(),
          new Segments(health.getCounts()),
          problems,
          new TreeMap<>(health.getStopBlockersMap()),
          BrokerCommand.createRows(cluster));
    }
  }

  private static String formatProblem(Problem problem) {
    return "%s: %s. Remedy: %s"
        .formatted(
            problem.getUnavailable() ? "Unavailable" : "Degraded",
            problem.getDescription(),
            problem.getRemedy());
  }

  private void printText(Terminal terminal) {
    terminal.printLine(
        "Cluster %s is %s: %d of %d brokers are alive, and %d of %d shards are available.\n"
            .formatted(
                clusterId,
                describeState(),
                brokers.stream().filter(broker -> broker.liveness() == Liveness.ALIVE).count(),
                brokers.size(),
                shardCount - unavailableShards.size(),
                shardCount));
    terminal.printRows(false, brokers);
    terminal.printLine(
        "\nSegments of %d topics%s:"
            .formatted(topicCount, unavailableShards.isEmpty() ? "" : " in the available shards"));
    terminal.printRows(false, List.of(segments));
    if (shardCount > 0) {
      terminal.printLine(
          unsafeToStop.isEmpty()
              ? "\nAny one broker is safe to stop."
              : "\nNot safe to stop: brokers %s; see: seglog broker status ID"
                  .formatted(unsafeToStop.keySet()));
    }
    if (!cleanupSuspendedShards.isEmpty()) {
      terminal.printLine(
          "\nRetention and compaction are suspended in the recovered shards %s. Check the configs of their topics, then run: seglog shard resume-cleanup ID"
              .formatted(cleanupSuspendedShards));
    }
    if (!healthy) {
      terminal.printLine("\n" + String.join("\n", problems));
    }
  }

  private String describeState() {
    if (healthy) {
      return "healthy";
    }
    return available ? "degraded" : "partly unavailable";
  }
}
