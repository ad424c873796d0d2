package io.seglog.cli.command;

import io.seglog.cli.output.Tables;
import io.seglog.cli.output.Terminal;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.BrokerStatus;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.StalledRange;
import java.util.ArrayList;
import java.util.List;

/** The result of {@code seglog broker status}. */
record BrokerReport(Summary broker, boolean safeToStop, List<String> problems) {
  record Summary(
      int id,
      BrokerState state,
      boolean ready,
      String storage,
      int activeReplicas,
      int pendingReplicas,
      int hostedShards,
      int ledShards) {}

  static void printReport(int brokerId, ClientOptions options, Terminal terminal) {
    BrokerReport report =
        options.callAdmin(admin ->
            admin
                .getBrokerStatus(brokerId)
                .thenCombine(
                    admin.getClusterHealth(List.of(brokerId)),
                    (status, health) -> createReport(brokerId, status, health)));
    terminal.printResult(
        options.json,
        report,
        Tables.formatTable(List.of(report.broker))
            + "\n\n"
            + (report.problems.isEmpty() ? "Safe to stop." : String.join("\n", report.problems)));
    if (!report.safeToStop) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS, "broker " + brokerId + " is not safe to stop");
    }
  }

  private static BrokerReport createReport(
      int brokerId, BrokerStatus status, ClusterHealth health) {
    var problems = new ArrayList<String>();
    if (health.containsStopBlockers(brokerId)) {
      problems.add("Not safe to stop: " + health.getStopBlockersOrThrow(brokerId) + ".");
    }
    for (StalledRange range : status.getStalledRangesList()) {
      problems.add(
          "The recovery of range %d of topic %s waits for brokers %s; lost or damaged replicas: %s."
              .formatted(
                  range.getRangeIndex(),
                  range.getTopicName(),
                  range.getAwaitedBrokerIdsList(),
                  range.getLostBrokerIdsList()));
    }
    var summary =
        new Summary(
            brokerId,
            status.getState(),
            status.getReady(),
            status.getStorageHealth(),
            status.getActiveReplicaCount(),
            status.getPendingReplicaCount(),
            status.getHostedShardCount(),
            status.getLedShardCount());
    return new BrokerReport(summary, !health.containsStopBlockers(brokerId), problems);
  }
}
