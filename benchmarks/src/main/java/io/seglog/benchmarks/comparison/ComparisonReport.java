package io.seglog.benchmarks.comparison;

import io.seglog.cli.bench.BenchReport;
import io.seglog.cli.output.Json;
import io.seglog.loadgen.PhaseResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Summarizes the result files of a comparison as a Markdown table and a CSV file of phases. */
final class ComparisonReport {
  private static final String TABLE_HEADER =
      """
      | Workload | System | Runs | Records/s | Saturation | Ack p99, ms | Broker cores | Generator cores |
      |---|---|---|---|---|---|---|---|
      """;
  private static final String PHASE_HEADER =
      "workload,system,run,offered_per_second,acknowledged_per_second,ack_p50_millis,ack_p99_millis,end_to_end_p50_millis,end_to_end_p99_millis,broker_cores,generator_cores,steal_cores\n";

  private ComparisonReport() {}

  /** Writes the report into {@code directory}, and returns its table. */
  static String writeReport(Path directory) throws IOException {
    var table = new StringBuilder(TABLE_HEADER);
    var phaseLines = new StringBuilder(PHASE_HEADER);
    for (var workload : readReports(directory).entrySet()) {
      workload
          .getValue()
          .forEach((contender, reports) -> {
            table.append(formatRow(workload.getKey(), contender, reports));
            phaseLines.append(formatPhases(workload.getKey(), contender, reports));
          });
    }
    Files.writeString(directory.resolve("phases.csv"), phaseLines);
    Files.writeString(directory.resolve("results.md"), table);
    return table.toString();
  }

  private static Map<String, Map<Contender, List<BenchReport>>> readReports(Path directory)
      throws IOException {
    var reportsByWorkload = new TreeMap<String, Map<Contender, List<BenchReport>>>();
    for (Contender contender : Contender.values()) {
      try (var files = Files.newDirectoryStream(directory, contender + ".*.json")) {
        for (Path file : files) {
          // A run that failed before its report leaves an empty file.
          if (Files.size(file) > 0) {
            BenchReport report = Json.GSON.fromJson(Files.readString(file), BenchReport.class);
            String workloadName = report.workloadName().replaceAll("[^\\w.-]", "_");
            reportsByWorkload
                .computeIfAbsent(workloadName, _ -> new TreeMap<>())
                .computeIfAbsent(contender, _ -> new ArrayList<>())
                .add(report);
          }
        }
      }
    }
    return reportsByWorkload;
  }

  private static String formatRow(String workload, Contender contender, List<BenchReport> reports) {
    return "| %s | %s | %d | %s | %s | %s | %s | %s |\n"
        .formatted(
            workload,
            contender,
            reports.size(),
            formatSpread(reports, 0, report -> (double) report.recordsPerSecond()),
            formatSpread(reports, 0, ComparisonReport::findPeakRate),
            formatSpread(reports, 1, report -> report.result().acknowledgementMillis().p99()),
            formatSpread(reports, 1, report -> report.result().brokerCpuCores()),
            formatSpread(reports, 1, report -> report.result().generatorCpuCores()));
  }

  /** Formats one CSV line per open-loop phase. */
  private static String formatPhases(
      String workload, Contender contender, List<BenchReport> reports) {
    var lines = new StringBuilder();
    for (int runIndex = 0; runIndex < reports.size(); runIndex++) {
      for (PhaseResult phase : reports.get(runIndex).phases()) {
        if (phase.offeredPerSecond() != null && !phase.name().equals("warm-up")) {
          lines.append(
              String.format(
                  Locale.ROOT,
                  "%s,%s,%d,%d,%d,%.1f,%.1f,%.1f,%.1f,%.2f,%.1f,%.1f\n",
                  workload,
                  contender,
                  runIndex + 1,
                  phase.offeredPerSecond(),
                  phase.acknowledgedPerSecond(),
                  phase.acknowledgementMillis().p50(),
                  phase.acknowledgementMillis().p99(),
                  phase.endToEndMillis().p50(),
                  phase.endToEndMillis().p99(),
                  phase.brokerCpuCores(),
                  phase.generatorCpuCores(),
                  phase.stealCpuCores()));
        }
      }
    }
    return lines.toString();
  }

  private static double findPeakRate(BenchReport report) {
    return (double)
        report.phases().stream().mapToLong(PhaseResult::acknowledgedPerSecond).max().orElseThrow();
  }

  /** Formats the median and, for several runs, the range. */
  private static String formatSpread(
      List<BenchReport> reports, int decimalCount, ToDoubleFunction<BenchReport> metric) {
    double[] values = reports.stream().mapToDouble(metric).sorted().toArray();
    var format = NumberFormat.getInstance(Locale.US);
    format.setMaximumFractionDigits(decimalCount);
    String median =
        format.format((values[(values.length - 1) / 2] + values[values.length / 2]) / 2);
    return values.length == 1
        ? median
        : "%s (%s to %s)"
            .formatted(median, format.format(values[0]), format.format(values[values.length - 1]));
  }
}
