package io.seglog.systemtests.fault;

import java.time.Duration;
import java.util.Set;

/**
 * The parameters of one run.
 *
 * @param seed selects the workloads and the faults; the timing of real processes still varies
 * @param duration time after which no further round of faults starts
 * @param workloadCount independent sets of topics and clients for each protocol
 */
public record SuiteOptions(
    long seed, Duration duration, Set<Protocol> protocols, int workloadCount) {
  /** A kind of client. */
  public enum Protocol {
    NATIVE,
    KAFKA,
    TRANSACTIONS
  }
}
