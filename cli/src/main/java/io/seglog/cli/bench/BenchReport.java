package io.seglog.cli.bench;

import io.seglog.loadgen.LatencySummary;
import io.seglog.loadgen.PhaseResult;
import io.seglog.loadgen.TimelineEntry;
import io.seglog.loadgen.VerificationResult;
import io.seglog.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The result of a benchmark.
 *
 * @param recordsPerSecond the acknowledged rate of {@code result}; 0 if a search found no rate
 * @param withinLimits whether {@code result} is complete and meets the latency limits
 * @param result the last phase
 * @param phases all phases in order, including the warm-up
 * @param eventFigures the results of each measurement's event, then the costs of the last phase
 */
public record BenchReport(
    String workloadName,
    Workload workload,
    Mode mode,
    long recordsPerSecond,
    boolean withinLimits,
    VerificationResult verification,
    PhaseResult result,
    List<PhaseResult> phases,
    List<BenchEvent.Figure> eventFigures) {
  static final String TIMELINE_HEADER =
      "  second     acks/s    reads/s  failed  ack p50  ack p99  ack max  e2e p99  broker CPU "
          + " generator CPU  steal";

  enum Mode {
    SUSTAINED("Sustained rate:"),
    SATURATION("Saturation rate:"),
    FIXED_RATE("Acknowledged rate:");

    private final String label;

    Mode(String label) {
      this.label = label;
    }
  }

  static String formatTimelineEntry(TimelineEntry entry) {
    return String.format(
        Locale.ROOT,
        "%8.1f %10d %10d %7d %8.1f %8.1f %8.1f %8.1f %11.2f %14.2f %6.2f",
        entry.endSeconds(),
        entry.acknowledgedPerSecond(),
        entry.readPerSecond(),
        entry.failedCount(),
        entry.acknowledgementMillis().p50(),
        entry.acknowledgementMillis().p99(),
        entry.acknowledgementMillis().max(),
        entry.endToEndMillis().p99(),
        entry.brokerCpuCores(),
        entry.generatorCpuCores(),
        entry.stealCpuCores());
  }

  static String formatPhase(PhaseResult phase) {
    return String.format(
        Locale.ROOT,
        "%d records/s for %.0f s, ack p99 %.1f ms (p50 %.1f, max %.0f), end-to-end p99 %.1f ms,"
            + " broker CPU %.1f, generator CPU %.1f, steal %.1f%s",
        phase.acknowledgedPerSecond(),
        phase.durationSeconds(),
        phase.acknowledgementMillis().p99(),
        phase.acknowledgementMillis().p50(),
        phase.acknowledgementMillis().max(),
        phase.endToEndMillis().p99(),
        phase.brokerCpuCores(),
        phase.generatorCpuCores(),
        phase.stealCpuCores(),
        phase.isComplete() ? "" : ", incomplete");
  }

  /** The summary comes last, where it remains visible on a terminal. */
  String formatText() {
    var lines = new ArrayList<String>();
    lines.add(TIMELINE_HEADER);
    result.timeline().forEach(entry -> lines.add(formatTimelineEntry(entry)));
    lines.add("");
    addField(
        lines,
        "Workload:",
        "%s (%s%d topics x %d ranges, producers: %d, readers: %d)"
            .formatted(
                workloadName,
                workload.teamCount() > 1 ? workload.teamCount() + " teams, each with " : "",
                workload.topicCount(),
                workload.rangesPerTopic(),
                workload.producerCount(),
                workload.readerCount()));
    addField(
        lines,
        "Records:",
        "%d acknowledged, %d failed, %d unsent, %d pending"
            .formatted(
                result.acknowledgedCount(),
                result.failedCount(),
                result.unsentCount(),
                result.pendingCount()));
    addField(lines, "Acknowledgement:", formatLatency(result.acknowledgementMillis()));
    addField(
        lines,
        "End-to-end:",
        workload.readerCount() == 0 ? "no readers" : formatLatency(result.endToEndMillis()));
    addField(
        lines,
        "Longest stall:",
        String.format(Locale.ROOT, "%.1f ms", result.longestStallMillis()));
    for (BenchEvent.Figure figure : eventFigures) {
      addField(
          lines,
          figure.name() + ": ",
          String.format(
              Locale.ROOT,
              figure.value() < 10 ? "%.3f %s" : "%.1f %s",
              figure.value(),
              figure.unit()));
    }
    addField(
        lines,
        "Broker CPU:",
        result.brokerCpuCores() == 0 ? "not measured" : formatCpu(result.brokerCpuCores()));
    addField(lines, "Generator CPU:", formatCpu(result.generatorCpuCores()));
    addField(
        lines, "Steal time:", String.format(Locale.ROOT, "%.2f cores", result.stealCpuCores()));
    if (workload.churnTopicsPerSecond() > 0) {
      addField(
          lines,
          "Topic churn:",
          verification.churnedTopicCount() + " topics created, written and deleted");
    }
    addField(
        lines,
        "Verification:",
        "%d violations in %d reads of %d records"
            .formatted(
                verification.violationCount(),
                verification.verifiedReadCount(),
                verification.acknowledgedCount()));
    addField(lines, "Latency limits:", withinLimits ? "met" : "missed");
    addField(lines, mode.label, recordsPerSecond + " records/s");
    return String.join("\n", lines);
  }

  private String formatCpu(double cores) {
    return String.format(
        Locale.ROOT,
        "%.2f cores, %.1f us per record",
        cores,
        cores * 1e6 / Math.max(1, result.acknowledgedPerSecond()));
  }

  private static String formatLatency(LatencySummary millis) {
    return String.format(
        Locale.ROOT,
        "p50 %.2f, p90 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms",
        millis.p50(),
        millis.p90(),
        millis.p99(),
        millis.p999(),
        millis.max());
  }

  private static void addField(List<String> lines, String label, String value) {
    lines.add("%-19s%s".formatted(label, value));
  }
}
