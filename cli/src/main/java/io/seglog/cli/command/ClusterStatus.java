package io.seglog.cli.command;

import io.seglog.cli.command.BrokerCommand.BrokerRow;
import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Liveness;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of {@code seglog cluster status}.
 *
 * @param problems each with the step that resolves it
 */
record ClusterStatus(
    String clusterId,
    boolean healthy,
    int shardCount,
    List<Integer> unavailableShards,
    List<String> problems,
    List<BrokerRow> brokers) {

  static void printStatus(ClientOptions options, Terminal terminal) {
    ClusterStatus status = queryStatus(options, findStoppedProcesses(options));
    if (options.json) {
      terminal.printJson(status);
    } else {
      status.printText(terminal);
    }
    if (status.shardCount == 0 || !status.unavailableShards.isEmpty()) {
      throw new CommandException(CommandException.RETRYABLE_STATUS, "not every shard is available");
    }
  }

  private static List<String> findStoppedProcesses(ClientOptions options) {
    List<LocalBroker> localBrokers =
        options.findLocalCluster().map(ClusterState::brokers).orElse(List.of());
    List<String> problems =
        localBrokers.stream()
            .filter(broker -> BrokerProcesses.findProcess(broker).isEmpty())
            .map(broker ->
                "Broker %d is not running; see %s, and run: seglog cluster restart --dir %s --broker %d"
                    .formatted(
                        broker.id(), broker.logFile(), options.clusterDirectory, broker.id()))
            .toList();
    if (!problems.isEmpty() && problems.size() == localBrokers.size()) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          "the cluster is stopped; start it with: seglog cluster start --dir "
              + options.clusterDirectory);
    }
    return problems;
  }

  private static ClusterStatus queryStatus(ClientOptions options, List<String> processProblems) {
    try (SeglogClient client = options.connectClient()) {
      DescribeClusterResponse cluster = client.getAdmin().describeCluster().join();
      List<BrokerRow> brokers = BrokerCommand.createRows(cluster);
      var problems = new ArrayList<>(processProblems);
      List<Integer> deadIds =
          brokers.stream()
              .filter(broker -> broker.liveness() == Liveness.DEAD && !broker.lost())
              .map(BrokerRow::id)
              .toList();
      if (!deadIds.isEmpty()) {
        problems.add(
            "Brokers " + deadIds + " do not answer their peers; restart or reconnect them.");
      }
      List<Integer> unavailableShards = List.of();
      if (cluster.getShardsCount() == 0) {
        problems.add("The cluster has no shards; if it is new, run: seglog cluster init");
      } else {
        // The prefix keeps the listing empty; only its list of silent shards is used.
        unavailableShards =
            client.getAdmin().listTopics(cluster.getClusterId()).join().unavailableShardIds();
      }
      if (!unavailableShards.isEmpty()) {
        problems.add(
            "Shards "
                + unavailableShards
                + " do not answer; restart their voters, see: seglog shard list");
      }
      return new ClusterStatus(
          cluster.getClusterId(),
          problems.isEmpty(),
          cluster.getShardsCount(),
          unavailableShards,
          problems,
          brokers);
    }
  }

  private void printText(Terminal terminal) {
    terminal.printLine(
        "Cluster %s is %s: %d of %d brokers are alive, and %d of %d shards are available.\n"
            .formatted(
                clusterId,
                healthy ? "healthy" : "degraded",
                brokers.stream().filter(broker -> broker.liveness() == Liveness.ALIVE).count(),
                brokers.size(),
                shardCount - unavailableShards.size(),
                shardCount));
    terminal.printRows(false, brokers);
    if (!healthy) {
      terminal.printLine("\n" + String.join("\n", problems));
    }
  }
}
