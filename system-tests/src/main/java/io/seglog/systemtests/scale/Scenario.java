package io.seglog.systemtests.scale;

import io.seglog.loadgen.PhaseResult;
import java.util.List;
import java.util.function.Predicate;

/** One fault under load. The runner calls the methods in the order of their declaration. */
interface Scenario {
  /**
   * Offers load until {@code endMillis} after the start of the fault, and waits for its records.
   */
  interface LoadSource {
    PhaseResult runPhase(long endMillis, long recordsPerSecond);
  }

  /** Selects the fault, without its times. Only the coordinator calls this. */
  FaultPlan planFault();

  /** Prepares this part's clients. Returns the topics that the fault may stop for this part. */
  default Predicate<String> preparePart(FaultPlan plan) {
    return _ -> false;
  }

  /**
   * Completes a plan whose brokers may change during the preparation. Only the coordinator calls
   * this.
   */
  default FaultPlan selectBrokers(FaultPlan plan) {
    return plan;
  }

  /** Offers this part's load. The call starts before the fault. */
  default void offerLoad(LoadSource load, FaultPlan plan, long endMillis, long recordsPerSecond) {
    load.runPhase(endMillis, recordsPerSecond);
  }

  /** Runs this part's clients beside the load. The call starts before the fault. */
  default void runClients(FaultPlan plan) {}

  /**
   * Observes the cluster, concurrently with {@link #runClients}. Only the coordinator calls this.
   */
  default List<Figure> observeCluster(FaultPlan plan) {
    return List.of();
  }

  /** Returns the brokers' counter of the work that the fault causes. */
  default String getWorkMetric(FaultPlan plan) {
    return plan.brokerIds().stream().anyMatch(plan::silencesBroker)
        ? "replication_recoveries"
        : PhaseLog.NO_WORK_METRIC;
  }

  /** Verifies this part's clients, after those of all parts have finished. */
  default void finishPart() {}

  /** Evaluates the merged timeline of all parts. Only the coordinator calls this. */
  List<Figure> evaluateTimeline(FaultPlan plan, Timeline timeline, double baselineP99Millis);
}
