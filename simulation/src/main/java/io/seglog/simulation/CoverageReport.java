package io.seglog.simulation;

import java.io.PrintStream;
import java.util.Map;
import java.util.TreeMap;

/** How often the seeds of a run reached each path that has a metrics counter. */
final class CoverageReport {
  private final Map<String, Long> totalsByName = new TreeMap<>();
  private final Map<String, Integer> seedCountsByName = new TreeMap<>();

  void addResult(SimulationResult result) {
    result
        .counters()
        .forEach((name, count) -> {
          totalsByName.merge(name, count, Long::sum);
          seedCountsByName.merge(name, Long.signum(count), Integer::sum);
        });
  }

  void printTable(PrintStream output) {
    output.printf("%-52s %8s %14s%n", "counter", "seeds", "total");
    totalsByName.forEach((name, total) ->
        output.printf("%-52s %8d %14d%n", name, seedCountsByName.get(name), total));
  }
}
