package io.seglog.systemtests.scale;

import io.seglog.cli.launcher.BrokerProcesses;
import io.seglog.cli.launcher.ClusterState;
import io.seglog.cli.launcher.HostShare;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.cli.launcher.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/** Applies the part of a fault plan that concerns the broker processes of one host. */
record LocalFaults(LocalCluster cluster, int starvedCpuPercent) {
  private static final long STARVATION_PERIOD_MILLIS = 250;
  private static final int START_GROUP_SIZE = 6;

  /** Blocks until the fault has ended. */
  void applyFault(FaultPlan plan) {
    ClusterState state = cluster.readState();
    HostShare share = state.options().hostShare();
    List<Integer> localIds =
        plan.brokerIds().stream().filter(id -> share == null || share.containsBroker(id)).toList();
    List<LocalBroker> brokers = selectBrokers(state, localIds);
    List<LocalBroker> laterPausedBrokers = selectBrokers(state, plan.laterPausedIds());
    if (localIds.isEmpty() && laterPausedBrokers.isEmpty()) {
      return;
    }
    plan.sleepUntil(0);
    switch (plan.action()) {
      case NONE -> {}
      case START -> cluster.addBrokers(localIds.size());
      case START_GRADUALLY ->
          localIds.stream()
              .gather(Gatherers.windowFixed(START_GROUP_SIZE))
              .forEach(group -> cluster.addBrokers(group.size()));
      case PAUSE -> pauseUntil(brokers, plan, plan.getDurationMillis());
      case KILL -> {
        BrokerProcesses.sendSignal(brokers, "KILL");
        plan.sleepUntil(plan.getDurationMillis());
        cluster.restartBrokers(localIds, Duration.ZERO);
      }
      case ISOLATE -> {
        // Loopback cannot be partitioned, so a pause stands in for that.
        List<LocalBroker> pausedBrokers = share == null ? brokers : List.of();
        BrokerProcesses.sendSignal(pausedBrokers, "STOP");
        plan.sleepUntil(plan.getDurationMillis() / 2);
        pauseUntil(laterPausedBrokers, plan, plan.getDurationMillis());
        BrokerProcesses.sendSignal(pausedBrokers, "CONT");
      }
      case STARVE -> {
        while (!plan.hasEnded()) {
          long periodStartMillis = plan.getElapsedMillis();
          pauseUntil(
              brokers,
              plan,
              periodStartMillis + STARVATION_PERIOD_MILLIS * (100 - starvedCpuPercent) / 100);
          plan.sleepUntil(periodStartMillis + STARVATION_PERIOD_MILLIS);
        }
      }
    }
  }

  private static List<LocalBroker> selectBrokers(ClusterState state, List<Integer> brokerIds) {
    return state.brokers().stream().filter(broker -> brokerIds.contains(broker.id())).toList();
  }

  private static void pauseUntil(List<LocalBroker> brokers, FaultPlan plan, long elapsedMillis) {
    BrokerProcesses.sendSignal(brokers, "STOP");
    plan.sleepUntil(elapsedMillis);
    BrokerProcesses.sendSignal(brokers, "CONT");
  }
}
