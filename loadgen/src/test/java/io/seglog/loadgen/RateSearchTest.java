package io.seglog.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  private static final LatencyLimits LIMITS =
      new LatencyLimits(Duration.ofMillis(25), Duration.ofMillis(100));
  private static final Duration TRIAL_DURATION = Duration.ofSeconds(5);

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
    double p99Millis = fast ? 25 : 26;
    var latency = new LatencySummary(1, 1, p99Millis, p99Millis, p99Millis);
    long rate = phase.recordsPerSecond();
    double durationSeconds = (double) (phase.duration().toSeconds() - skippedSeconds);
    return new PhaseResult(
        phase.name(),
        0,
        durationSeconds,
        rate,
        rate,
        rate,
        rate,
        0,
        0,
        0,
        latency,
        latency,
        0,
        0,
        0,
        List.of());
  }
}
