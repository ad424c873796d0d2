package io.seglog.cli.bench;

import io.seglog.cli.bench.BenchEvent.Figure;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** One benchmark through any driver: topic creation, the phases, verification and the report. */
public final class Benchmark {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final long MAX_BACKLOG_BYTES = 256 << 20;

  private final LoadOptions options;
  private final TopicSet topics;
  private final Terminal terminal;
  private final boolean json;
  private final List<PhaseResult> phases = new ArrayList<>();
  private final List<Figure> eventFigures = new ArrayList<>();
  private BenchEvent event = BenchEvent.NONE;
  private Supplier<Supplier<List<Figure>>> costMeter = () -> List::of;
  private List<Figure> costFigures = List.of();

  public Benchmark(LoadOptions options, TopicSet topics, Terminal terminal, boolean json) {
    this.options = options;
    this.topics = topics;
    this.terminal = terminal;
    this.json = json;
  }

  /** Makes {@code event} start halfway through each measurement at a fixed rate. */
  public void setEvent(BenchEvent event) {
    this.event = event;
  }

  /** Adds the brokers' costs during the last phase to the report. */
  void setCostMeter(CostMeter meter) {
    costMeter = meter::startMeasurement;
  }

  /** Prints the report. Throws {@link CommandException} after a violation or a failed append. */
  public void runBenchmark(Driver driver, Supplier<List<ProcessHandle>> brokerProcesses) {

    terminal.printMessage(
        "Creating %d topics named %s*".formatted(topics.getTopicCount(), topics.namePrefix()));
    TopicSetup.createTopics(driver, topics);
    var topicSets = new ArrayList<>(List.of(topics));
    try (var generator = new LoadGenerator(driver, topics, DRAIN_TIMEOUT, brokerProcesses)) {
      BenchReport report = runPhases(generator);
      topicSets.addAll(generator.getExtraTopicSets());
      terminal.printResult(json, report, report.formatText());
      requireSuccess(report);
    } finally {
      if (!options.topicsKept) {
        topicSets.forEach(topicSet -> deleteTopics(driver, topicSet));
      }
    }
  }

  private BenchReport runPhases(LoadGenerator generator) {
    while (Instant.now().isBefore(options.startTime)) {
      LockSupport.parkUntil(options.startTime.toEpochMilli());
    }
    if (topics.workload().globalReaderEnabled()) {
      generator.addGlobalReader();
    }
    if (options.warmUpDuration.isPositive()) {
      long maxRate = options.rates.stream().max(Long::compare).orElse(Phase.UNLIMITED);
      runClosedLoop(generator, Phase.createWarmUp(options.warmUpDuration, maxRate));
    }
    Mode mode =
        !options.rates.isEmpty()
            ? Mode.FIXED_RATE
            : options.saturating ? Mode.SATURATION : Mode.SUSTAINED;
    long rate =
        switch (mode) {
          case FIXED_RATE -> measureFixedRates(generator);
          case SATURATION -> measureSaturation(generator, options.duration);
          case SUSTAINED -> findSustainedRate(generator);
        };
    VerificationResult verification = generator.finishVerification();
    eventFigures.addAll(costFigures);
    if (topics.workload().globalReaderEnabled()) {
      eventFigures.add(
          new Figure("Global reader", (double) generator.getGlobalReadCount(), "records"));
    }
    return new BenchReport(
        options.workloadName,
        topics.workload(),
        mode,
        verification.violationCount() == 0 ? rate : 0,
        options.getLimits().isMetBy(phases.getLast()),
        verification,
        phases.getLast(),
        phases,
        eventFigures);
  }

  private long measureFixedRates(LoadGenerator generator) {
    for (long rate : options.rates) {
      Executor delayedThread =
          CompletableFuture.delayedExecutor(
              options.duration.toNanos() / 2,
              TimeUnit.NANOSECONDS,
              Thread.ofPlatform().name("bench-event").daemon()::start);
      var figures = CompletableFuture.supplyAsync(() -> event.runEvent(generator), delayedThread);
      runPhase(generator, Phase.createOpenLoop("measurement", options.duration, rate));
      if (generator.hasViolations()) {
        figures.cancel(false);
        break;
      }
      eventFigures.addAll(figures.join().get());
    }
    return phases.getLast().acknowledgedPerSecond();
  }

  private long measureSaturation(LoadGenerator generator, Duration duration) {
    return runClosedLoop(
            generator, Phase.createSaturation(duration, topics.workload().saturationBacklogCount()))
        .acknowledgedPerSecond();
  }

  private long findSustainedRate(LoadGenerator generator) {
    measureSaturation(generator, options.saturationDuration);
    // The larger backlog of the saturation phase can make it slower than the warm-up.
    long peakRate =
        phases.stream().mapToLong(PhaseResult::acknowledgedPerSecond).max().orElseThrow();
    return new RateSearch(
            phase -> runPhase(generator, phase),
            generator::hasViolations,
            options.getLimits(),
            topics.workload().readerCount(),
            options.trialDuration,
            options.duration)
        .findSustainedRate(peakRate)
        .map(PhaseResult::acknowledgedPerSecond)
        .orElse(0L);
  }

  private PhaseResult runClosedLoop(LoadGenerator generator, Phase phase) {
    return runPhase(
        generator, phase.limitBacklog(topics.workload().countValues(MAX_BACKLOG_BYTES)));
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
    Supplier<List<Figure>> costs = costMeter.get();
    PhaseResult result =
        generator.runPhase(
            phase, entry -> printTimelineLine(BenchReport.formatTimelineEntry(entry)));
    terminal.printMessage("  " + BenchReport.formatPhase(result));
    phases.add(result);
    costFigures = costs.get();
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
  private void deleteTopics(Driver driver, TopicSet topicSet) {
    try {
      TopicSetup.deleteTopics(driver, topicSet);
    } catch (CompletionException e) {
      terminal.printMessage(
          "Topics named %s* remain: %s".formatted(topicSet.namePrefix(), e.getMessage()));
    }
  }
}
