package io.seglog.simulation;

import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Prints the failed seeds of a run, and how often its seeds reached each counted path. */
final class RunReport {
  private static final int SEEDS_PER_PROGRESS_LINE = 500;

  private final PrintStream output;
  private final Map<String, Long> totalsByCounter = new TreeMap<>();
  private final Map<String, Integer> seedCountsByCounter = new TreeMap<>();
  private Duration virtualTime = Duration.ZERO;
  private long traceHash;
  private int seedCount;
  private int failureCount;

  RunReport(PrintStream output) {
    this.output = output;
  }

  void addResult(SimulationResult result) {
    seedCount++;
    virtualTime = virtualTime.plus(result.virtualTime());
    traceHash ^= result.traceHash();
    result
        .counters()
        .forEach((name, count) -> {
          totalsByCounter.merge(name, count, Long::sum);
          seedCountsByCounter.merge(name, Long.signum(count), Integer::sum);
        });
    if (!result.violations().isEmpty()) {
      failureCount++;
      output.printf(
          "seed %d (%s): %s%n",
          result.seed(), result.description(), result.violations().getFirst().getSummary());
    }
    if (seedCount % SEEDS_PER_PROGRESS_LINE == 0) {
      output.printf("%d seeds have run%n", seedCount);
    }
  }

  boolean hasFailures() {
    return failureCount > 0;
  }

  void printCoverage() {
    output.printf("%-52s %8s %14s%n", "counter", "seeds", "total");
    totalsByCounter.forEach((name, total) ->
        output.printf("%-52s %8d %14d%n", name, seedCountsByCounter.get(name), total));
  }

  void printSummary() {
    output.printf(
        "%d of %d seeds failed, in %d s of virtual time, trace hash %016x%n",
        failureCount, seedCount, virtualTime.toSeconds(), traceHash);
  }
}
