package io.seglog.cli.bench;

import io.seglog.cli.bench.BenchReport.Mode;
import io.seglog.cli.command.CommandException;
import io.seglog.cli.output.Terminal;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.Phase;
import io.seglog.loadgen.PhaseResult;
import io.seglog.loadgen.RateSearch;
import io.seglog.loadgen.TopicSetup;
import io.seglog.loadgen.VerificationResult;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.workload.TopicSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** One benchmark through any driver: topic creation, the phases, verification and the report. */
public final class Benchmark {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  private final LoadOptions options;
  private final TopicSet topics;
  private final Terminal terminal;
  private final boolean json;
  private final List<PhaseResult> phases = new ArrayList<>();

  public Benchmark(LoadOptions options, TopicSet topics, Terminal terminal, boolean json) {
    this.options = options;
    this.topics = topics;
    this.terminal = terminal;
    this.json = json;
  }

  /** Prints the report. Throws {@link CommandException} after a violation or a failed append. */
  public void runBenchmark(Driver driver, Supplier<List<ProcessHandle>> brokerProcesses) {
    terminal.printMessage(
        "Creating %d topics named %s*".formatted(topics.getTopicCount(), topics.namePrefix()));
    TopicSetup.createTopics(driver, topics);
    try (var generator = new LoadGenerator(driver, topics, DRAIN_TIMEOUT, brokerProcesses)) {
      BenchReport report = runPhases(generator);
      terminal.printResult(json, report, report.formatText());
      requireSuccess(report);
    } finally {
      if (!options.topicsKept) {
        deleteTopics(driver);
      }
    }
  }

  private BenchReport runPhases(LoadGenerator generator) {
    Long fixedRate = options.recordsPerSecond;
    if (options.warmUpDuration.isPositive()) {
      runPhase(
          generator,
          Phase.createWarmUp(
              options.warmUpDuration, Objects.requireNonNullElse(fixedRate, Phase.UNLIMITED)));
    }
    Mode mode =
        fixedRate != null ? Mode.FIXED_RATE : options.saturating ? Mode.SATURATION : Mode.SUSTAINED;
    Phase phase =
        fixedRate != null
            ? Phase.createOpenLoop("measurement", options.duration, fixedRate)
            : Phase.createSaturation(
                options.saturating ? options.duration : options.trialDuration,
                topics.workload().saturationBacklogCount());
    long rate = runPhase(generator, phase).acknowledgedPerSecond();
    if (mode == Mode.SUSTAINED) {
      rate = findSustainedRate(generator, rate);
    }
    VerificationResult verification = generator.finishVerification();
    return new BenchReport(
        options.workloadName,
        topics.workload(),
        mode,
        verification.violationCount() == 0 ? rate : 0,
        options.getLimits().isMetBy(phases.getLast()),
        verification,
        phases.getLast(),
        phases);
  }

  private long findSustainedRate(LoadGenerator generator, long saturationRate) {
    return new RateSearch(
            phase -> runPhase(generator, phase),
            generator::hasViolations,
            options.getLimits(),
            topics.workload().readerCount(),
            options.trialDuration,
            options.duration)
        .findSustainedRate(saturationRate)
        .map(PhaseResult::acknowledgedPerSecond)
        .orElse(0L);
  }

  private PhaseResult runPhase(LoadGenerator generator, Phase phase) {
    terminal.printMessage(
        "Running %s for %d s%s"
            .formatted(
                phase.name(),
                phase.duration().toSeconds(),
                phase.recordsPerSecond() == Phase.UNLIMITED
                    ? ""
                    : " at a rate of " + phase.recordsPerSecond()));
    printTimelineLine(BenchReport.TIMELINE_HEADER);
    PhaseResult result =
        generator.runPhase(
            phase, entry -> printTimelineLine(BenchReport.formatTimelineEntry(entry)));
    terminal.printMessage("  " + BenchReport.formatPhase(result));
    phases.add(result);
    return result;
  }

  private void printTimelineLine(String line) {
    if (options.timelinePrinted) {
      terminal.printMessage(line);
    }
  }

  private void requireSuccess(BenchReport report) {
    VerificationResult verification = report.verification();
    verification
        .failures()
        .forEach(failure -> terminal.printMessage("Failed operation: " + failure));
    if (verification.violationCount() > 0) {
      throw new CommandException(
          CommandException.FAILURE_STATUS,
          "verification found %d violations:\n  %s"
              .formatted(
                  verification.violationCount(), String.join("\n  ", verification.violations())));
    }
    if (report.result().failedCount() > 0) {
      throw new CommandException(
          CommandException.RETRYABLE_STATUS,
          report.result().failedCount() + " appends of the measurement failed");
    }
  }

  /** A failure here is only reported, so that it cannot hide the outcome of the run. */
  private void deleteTopics(Driver driver) {
    try {
      TopicSetup.deleteTopics(driver, topics);
    } catch (CompletionException e) {
      terminal.printMessage(
          "Topics named %s* remain: %s".formatted(topics.namePrefix(), e.getMessage()));
    }
  }
}
