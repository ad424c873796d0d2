package io.seglog.systemtests.scale;

import io.seglog.systemtests.TestCluster;

/** Applies a fault plan to the processes of a local cluster. */
record LocalFaults(TestCluster cluster) {
  private static final long STARVATION_PERIOD_MILLIS = 250;
  private static final long STARVATION_PAUSE_MILLIS = 200;

  /** Blocks until the fault has ended. Loopback cannot be partitioned, so isolation is a pause. */
  void applyFault(FaultPlan plan) {
    plan.sleepUntil(0);
    switch (plan.action()) {
      case NONE -> {}
      case START -> cluster.addBrokers(plan.brokerIds().size());
      case PAUSE, ISOLATE -> pauseUntil(plan, plan.getDurationMillis());
      case STARVE -> {
        while (!plan.hasEnded()) {
          long periodStartMillis = plan.getElapsedMillis();
          pauseUntil(plan, periodStartMillis + STARVATION_PAUSE_MILLIS);
          plan.sleepUntil(periodStartMillis + STARVATION_PERIOD_MILLIS);
        }
      }
    }
  }

  private void pauseUntil(FaultPlan plan, long elapsedMillis) {
    cluster.pauseBrokers(plan.brokerIds());
    plan.sleepUntil(elapsedMillis);
    cluster.resumeBrokers(plan.brokerIds());
  }
}
