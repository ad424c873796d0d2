package io.seglog.cli.bench;

import com.google.gson.JsonParseException;
import io.seglog.cli.output.Json;
import io.seglog.loadgen.EncodedHistogram;
import io.seglog.loadgen.LatencyLimits;
import io.seglog.loadgen.LatencySummary;
import io.seglog.loadgen.PhaseResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * One phase over all records of several generators. Latencies are in milliseconds.
 *
 * @param highestPartP99 the highest acknowledgement p99 of one generator
 * @param incomplete the records that failed, were not sent, or are still pending
 * @param violations those of the whole run
 */
record MergedPhase(
    String phase,
    long recordsPerSecond,
    double ackP50,
    double ackP99,
    double highestPartP99,
    double endToEndP99,
    double longestStall,
    long incomplete,
    long violations,
    boolean withinLimits) {

  /** Merges the phases of the same index in the JSON reports of {@code reportFiles}. */
  static List<MergedPhase> mergeReports(List<Path> reportFiles, LatencyLimits limits)
      throws IOException {
    var reports = new ArrayList<BenchReport>();
    for (Path file : reportFiles) {
      reports.add(readReport(file));
      LoadOptions.requireUsage(
          reports.getLast().phases().size() == reports.getFirst().phases().size(),
          "%s and %s have different phase counts".formatted(reportFiles.getFirst(), file));
    }
    long violationCount =
        reports.stream().mapToLong(report -> report.verification().violationCount()).sum();
    return IntStream.range(0, reports.getFirst().phases().size())
        .mapToObj(index -> reports.stream().map(report -> report.phases().get(index)).toList())
        .map(parts -> mergeParts(parts, violationCount, limits))
        .toList();
  }

  private static BenchReport readReport(Path file) throws IOException {
    String message = file + " is not a complete report of this version's seglog bench --json";
    try {
      BenchReport report = Json.GSON.fromJson(Files.readString(file), BenchReport.class);
      LoadOptions.requireUsage(
          report != null
              && report.phases() != null
              && report.phases().stream().allMatch(phase -> phase.endToEndHistogram() != null),
          message);
      return report;
    } catch (JsonParseException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  private static MergedPhase mergeParts(
      List<PhaseResult> parts, long violationCount, LatencyLimits limits) {
    LatencySummary acknowledgements =
        EncodedHistogram.summarizeUnion(
            parts.stream().map(PhaseResult::acknowledgementHistogram).toList());
    LatencySummary reads =
        EncodedHistogram.summarizeUnion(
            parts.stream().map(PhaseResult::endToEndHistogram).toList());
    long incompleteCount =
        sumCounts(parts, part -> part.failedCount() + part.unsentCount() + part.pendingCount());
    return new MergedPhase(
        parts.getFirst().name(),
        sumCounts(parts, PhaseResult::acknowledgedPerSecond),
        acknowledgements.p50(),
        acknowledgements.p99(),
        parts.stream().mapToDouble(part -> part.acknowledgementMillis().p99()).max().orElseThrow(),
        reads.p99(),
        parts.stream().mapToDouble(PhaseResult::longestStallMillis).max().orElseThrow(),
        incompleteCount,
        violationCount,
        incompleteCount == 0 && violationCount == 0 && limits.isMetBy(acknowledgements, reads));
  }

  private static long sumCounts(List<PhaseResult> parts, ToLongFunction<PhaseResult> getCount) {
    return parts.stream().mapToLong(getCount).sum();
  }
}
