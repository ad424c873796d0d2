package io.seglog.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  private static final LatencyLimits LIMITS =
      new LatencyLimits(Duration.ofMillis(25), Duration.ofMillis(100));
  private static final Duration TRIAL_DURATION = Duration.ofSeconds(5);
  private static final LatencySummary LOW_LATENCY = new LatencySummary(1, 1, 25, 25, 25);
  private static final LatencySummary HIGH_LATENCY = new LatencySummary(1, 1, 26, 26, 26);

  @ParameterizedTest
  @ValueSource(longs = {700, 25_000, 510_000, 990_000})
  void findsCapacityWithinFivePercent(long capacity) {
    PhaseResult result =
        findRate(phase -> createResult(phase, phase.recordsPerSecond() <= capacity, 0))
            .orElseThrow();

    assertThat(result.acknowledgedPerSecond()).isBetween(capacity * 95 / 100, capacity);
    assertThat(result.durationSeconds()).isEqualTo(60);
  }

  @Test
  void findsCapacityAfterDisturbanceFailsFirstTrials() {
    var phaseCount = new AtomicInteger();
    Optional<PhaseResult> result =
        findRate(phase ->
            createResult(
                phase, phaseCount.incrementAndGet() > 6 && phase.recordsPerSecond() <= 500_000, 0));

    assertThat(result.orElseThrow().acknowledgedPerSecond()).isBetween(475_000L, 500_000L);
  }

  @Test
  void ignoresMinorityOfSlowSecondsInTrials() {
    Optional<PhaseResult> result =
        findRate(phase ->
            phase.duration().equals(TRIAL_DURATION)
                ? createTimedResult(phase, 5, phase.recordsPerSecond() <= 500_000 ? 2 : 3)
                : createResult(phase, true, 0));

    assertThat(result.orElseThrow().acknowledgedPerSecond()).isBetween(475_000L, 500_000L);
  }

  @Test
  void evaluatesConfirmationByPercentileOfAllRecords() {
    assertThat(findRate(phase -> createTimedResult(phase, phase.duration().toSeconds(), 1)))
        .isEmpty();
  }

  @Test
  void lowersRateThatPassesOnlyShortTrials() {
    Optional<PhaseResult> result =
        findRate(phase ->
            createResult(
                phase,
                phase.duration().equals(TRIAL_DURATION) || phase.recordsPerSecond() <= 800_000,
                0));

    assertThat(result.orElseThrow().acknowledgedPerSecond()).isBetween(700_000L, 800_000L);
  }

  @Test
  void findsNothingIfEveryRateMissesLimits() {
    assertThat(findRate(phase -> createResult(phase, false, 0))).isEmpty();
  }

  @Test
  void rejectsPhaseThatStoppedEarly() {
    assertThat(findRate(phase -> createResult(phase, true, 1))).isEmpty();
  }

  private static Optional<PhaseResult> findRate(Function<Phase, PhaseResult> phaseRunner) {
    return new RateSearch(
            phaseRunner, () -> false, LIMITS, 1, TRIAL_DURATION, Duration.ofSeconds(60))
        .findSustainedRate(1_000_000);
  }

  private static PhaseResult createResult(Phase phase, boolean fast, int skippedSeconds) {
    long secondCount = phase.duration().toSeconds() - skippedSeconds;
    return createTimedResult(phase, secondCount, fast ? 0 : secondCount);
  }

  private static PhaseResult createTimedResult(
      Phase phase, long secondCount, long slowSecondCount) {
    long rate = phase.recordsPerSecond();
    List<TimelineEntry> timeline =
        LongStream.rangeClosed(1, secondCount)
            .mapToObj(second -> {
              LatencySummary latency = second <= slowSecondCount ? HIGH_LATENCY : LOW_LATENCY;
              return new TimelineEntry((double) second, rate, rate, 0, latency, latency, 0, 0, 0);
            })
            .toList();
    LatencySummary latency = slowSecondCount > 0 ? HIGH_LATENCY : LOW_LATENCY;
    return new PhaseResult(
        phase.name(),
        0,
        (double) secondCount,
        rate,
        rate,
        rate,
        rate,
        0,
        0,
        0,
        latency,
        latency,
        new EncodedHistogram(""),
        new EncodedHistogram(""),
        0,
        0,
        0,
        0,
        timeline);
  }
}
