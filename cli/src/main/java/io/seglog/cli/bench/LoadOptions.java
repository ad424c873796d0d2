package io.seglog.cli.bench;

import io.seglog.cli.command.Converters;
import io.seglog.loadgen.LatencyLimits;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark that do not depend on the system under test. */
public final class LoadOptions {
  private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  @Option(
      names = "--workload",
      paramLabel = "NAME|FILE",
      description = "main (default), teams, many-topics, few-topics, or a workload file.")
  String workloadName = "main";

  @Option(
      names = {"-w", "--workload-set"},
      paramLabel = "KEY=VALUE",
      description = "Overrides a key of the workload. Repeatable.")
  Map<String, String> workloadOverrides = new LinkedHashMap<>();

  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      converter = Converters.Rate.class,
      description =
          "Offers N records/s instead of searching. Each of several rates gets one measurement.")
  List<Long> rates = new ArrayList<>();

  @Option(
      names = "--saturate",
      description = "Sends as fast as records are acknowledged and read, instead of searching.")
  boolean saturating;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "Length of the measurement. Default: ${DEFAULT-VALUE}")
  Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      defaultValue = "20s",
      description = "Length of the warm-up. Default: ${DEFAULT-VALUE}")
  Duration warmUpDuration;

  @Option(
      names = "--trial-duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "Length of each trial of the search. Default: ${DEFAULT-VALUE}")
  Duration trialDuration;

  @Option(
      names = "--saturation-duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "Length of the search's saturation phase. Default: ${DEFAULT-VALUE}")
  Duration saturationDuration;

  @Option(
      names = "--max-ack-p99",
      paramLabel = "DURATION",
      defaultValue = "25ms",
      description = "Limit of the acknowledgement latency. Default: ${DEFAULT-VALUE}")
  Duration maxAcknowledgementP99;

  @Option(
      names = "--max-end-to-end-p99",
      paramLabel = "DURATION",
      defaultValue = "100ms",
      description = "Limit of the end-to-end latency. Default: ${DEFAULT-VALUE}")
  Duration maxEndToEndP99;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Runs only teams I, I+N, I+2N, ... with their share of --rate, as one of N processes."
              + " With one team, divides its topics.")
  String part = "0/1";

  @Option(
      names = "--topic-prefix",
      paramLabel = "TEXT",
      description = "Start of the topic names. Default: bench-RANDOM-")
  @Nullable String topicPrefix;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "Start of the load, such as 2027-01-08T12:00:00Z, which aligns the phases of several"
              + " processes.")
  Instant startTime = Instant.EPOCH;

  @Option(names = "--keep-topics", description = "Does not delete the topics at the end.")
  boolean topicsKept;

  @Option(names = "--timeline", description = "Prints each second of every phase as it ends.")
  boolean timelinePrinted;

  /** Validates the options, and returns the topics of this process. */
  public TopicSet createTopicSet() throws IOException {
    Matcher partMatcher = PART.matcher(part);
    requireUsage(partMatcher.matches(), "--part must have the form I/N, such as 0/4");
    int partCount = Integer.parseInt(partMatcher.group(2));
    requireUsage(rates.isEmpty() || !saturating, "--rate and --saturate exclude each other");
    requireUsage(
        partCount == 1 || !rates.isEmpty() || saturating, "--part requires --rate or --saturate");
    requireUsage(
        duration.toSeconds() >= 1
            && trialDuration.toSeconds() >= 1
            && saturationDuration.toSeconds() >= 1,
        "--duration, --trial-duration and --saturation-duration must be at least 1s");
    Workload workload = Workload.load(workloadName, workloadOverrides);
    requireUsage(
        !workload.globalReaderEnabled()
            || partCount == 1
            || (topicPrefix != null && topicsKept && startTime.isAfter(Instant.EPOCH)),
        "global.reader with --part requires --keep-topics, and one --topic-prefix and --start-at"
            + " for all processes");
    return new TopicSet(
        workload,
        Objects.requireNonNullElse(
            topicPrefix, "bench-%08x-".formatted(ThreadLocalRandom.current().nextInt())),
        Integer.parseInt(partMatcher.group(1)),
        partCount);
  }

  LatencyLimits getLimits() {
    return new LatencyLimits(maxAcknowledgementP99, maxEndToEndP99);
  }

  static void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
