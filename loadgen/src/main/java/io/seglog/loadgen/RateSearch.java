package io.seglog.loadgen;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Finds the highest rate that meets the latency limits: short trials bisect the interval below an
 * upper bound, and one long phase confirms the result.
 *
 * @param phaseRunner runs a phase and returns its result
 * @param cancelled ends the search without a result
 */
public record RateSearch(
    Function<Phase, PhaseResult> phaseRunner,
    BooleanSupplier cancelled,
    LatencyLimits limits,
    int readerCount,
    Duration trialDuration,
    Duration confirmationDuration) {
  public static final long MIN_RECORDS_PER_SECOND = 500;
  private static final double RESOLUTION = 1.05;
  private static final double FIRST_TRIAL_FACTOR = 0.8;
  private static final double FIRST_CONFIRMATION_FACTOR = 0.93;
  private static final double TRIAL_STEP_GROWTH = 2;
  private static final double CONFIRMATION_STEP_GROWTH = 1.4;
  private static final double MIN_FACTOR = 0.5;
  private static final double RECHECK_FACTOR = 1.25;

  /** Returns the confirming phase, or nothing if even the minimum rate misses the limits. */
  public Optional<PhaseResult> findSustainedRate(long maxRecordsPerSecond) {
    long rate = bisectRate(maxRecordsPerSecond);
    for (double factor = FIRST_CONFIRMATION_FACTOR;
        rate > 0;
        factor = reduceFactor(factor, CONFIRMATION_STEP_GROWTH)) {
      Optional<PhaseResult> result = confirmRate(rate);
      if (result.isPresent()) {
        return result;
      }
      rate = reduceRate(rate, factor);
    }
    return Optional.empty();
  }

  /** Returns the highest rate that passed a trial, or 0. */
  private long bisectRate(long maxRecordsPerSecond) {
    long failedRate = maxRecordsPerSecond;
    double factor = FIRST_TRIAL_FACTOR;
    long rate = reduceRate(failedRate, factor);
    while (rate > 0 && !runTrial(rate)) {
      failedRate = rate;
      factor = reduceFactor(factor, TRIAL_STEP_GROWTH);
      rate = reduceRate(rate, factor);
    }
    if (rate == 0) {
      return 0;
    }
    // A short disturbance of the host can fail several trials in a row, far below the capacity.
    long previousRate;
    rate = narrowInterval(rate, failedRate);
    do {
      previousRate = rate;
      rate = raiseRate(rate, maxRecordsPerSecond);
    } while (rate > previousRate);
    return rate;
  }

  /** Tries growing steps above {@code startRate}, and returns the highest rate that passed. */
  private long raiseRate(long startRate, long maxRecordsPerSecond) {
    long rate = startRate;
    for (double factor = RECHECK_FACTOR; ; factor *= factor) {
      long higherRate = Math.min(maxRecordsPerSecond, Math.round((double) rate * factor));
      if (higherRate == maxRecordsPerSecond || !runTrial(higherRate)) {
        return rate == startRate ? rate : narrowInterval(rate, higherRate);
      }
      rate = higherRate;
    }
  }

  /** Bisects between {@code rate}, which passed, and {@code failedRate}. */
  private long narrowInterval(long rate, long failedRate) {
    while (failedRate > rate * RESOLUTION) {
      long middleRate = Math.round(Math.sqrt((double) rate * failedRate));
      if (runTrial(middleRate)) {
        rate = middleRate;
      } else {
        failedRate = middleRate;
      }
    }
    return rate;
  }

  /**
   * A trial passes if most of its seconds meet the limits, and ends once that is decided. The p99
   * of the whole trial would fail for one pause that is insignificant in the longer confirmation.
   */
  private boolean runTrial(long rate) {
    if (cancelled.getAsBoolean()) {
      return false;
    }
    PhaseResult result =
        phaseRunner.apply(
            Phase.createOpenLoop("trial", trialDuration, rate)
                .withStopCondition(statistics -> isTrialDecided(statistics.getTimeline())));
    return result.isComplete() && isMajority(countPassedSeconds(result.timeline()));
  }

  private boolean isTrialDecided(List<TimelineEntry> timeline) {
    long passedCount = countPassedSeconds(timeline);
    return isMajority(passedCount) || isMajority(timeline.size() - passedCount);
  }

  private long countPassedSeconds(List<TimelineEntry> timeline) {
    return timeline.stream().filter(limits::isMetBy).count();
  }

  private boolean isMajority(long secondCount) {
    return 2 * secondCount > trialDuration.toSeconds();
  }

  private Optional<PhaseResult> confirmRate(long rate) {
    if (cancelled.getAsBoolean()) {
      return Optional.empty();
    }
    double durationSeconds = confirmationDuration.toMillis() / 1000.0;
    PhaseResult result =
        phaseRunner.apply(
            Phase.createOpenLoop("confirmation", confirmationDuration, rate)
                .withStopCondition(statistics ->
                    limits.isUnreachable(statistics, rate * durationSeconds, readerCount)));
    // The reported duration is rounded to 0.01 s.
    boolean ranToEnd = result.durationSeconds() > durationSeconds - 0.01;
    return ranToEnd && limits.isMetBy(result) ? Optional.of(result) : Optional.empty();
  }

  /** Each successive failure multiplies the logarithm of the step by {@code growth}. */
  private static double reduceFactor(double factor, double growth) {
    return Math.max(MIN_FACTOR, Math.pow(factor, growth));
  }

  private static long reduceRate(long rate, double factor) {
    return rate <= MIN_RECORDS_PER_SECOND
        ? 0
        : Math.max(MIN_RECORDS_PER_SECOND, (long) (rate * factor));
  }
}
