package io.seglog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacingPolicyTest {
  private static final long MICROSECOND_NANOS = 1000;

  private long nowNanos = -5;
  private LoopLoad load = new LoopLoad(0.2, 0.05);
  private final PacingPolicy policy = new PacingPolicy(() -> nowNanos, () -> load);

  @BeforeEach
  void startOpenLoopLoad() {
    policy.setFrameIntervalNanos(500 * MICROSECOND_NANOS);
    policy.setRoundLimitNanos(1500 * MICROSECOND_NANOS);
    recordAppends(true);
    policy.addConcurrency(40);
  }

  @Test
  void shortensRoundForFewUnansweredBatches() {
    recordWindow(24);
    assertThat(measureRoundMicros(100)).isBetween(1490L, 1500L);
    recordWindow(24);
    assertThat(measureRoundMicros(100)).isBetween(740L, 750L);
    recordWindow(8);
    recordWindow(8);
    assertThat(policy.getAppendScale()).isZero();
  }

  @Test
  void lengthensRoundWithBusyShareUpToLimit() {
    assertThat(measureRoundMicros(100)).isBetween(1490L, 1500L);
    load = new LoopLoad(0.2, 0.7);
    assertThat(measureRoundMicros(100)).isBetween(2990L, 3000L);
    policy.setFrameIntervalNanos(1_000_000 * MICROSECOND_NANOS);
    assertThat(measureRoundMicros(100)).isBetween(7990L, 8000L);
  }

  @Test
  void keepsRoundShortUnlessLoopWaitsForCpu() {
    policy.setFrameIntervalNanos(2000 * MICROSECOND_NANOS);
    load = new LoopLoad(0.6, 0.2);
    assertThat(measureRoundMicros(100)).isBetween(1490L, 1500L);
    load = new LoopLoad(0.45, 0.55);
    assertThat(measureRoundMicros(100)).isBetween(4740L, 4750L);
  }

  @Test
  void keepsRaisedLimitWithAndWithoutContention() {
    policy.setFrameIntervalNanos(4000 * MICROSECOND_NANOS);
    policy.setRoundLimitNanos(10_000 * MICROSECOND_NANOS);
    load = new LoopLoad(0.3, 0);
    assertThat(measureRoundMicros(100)).isBetween(9990L, 10_000L);
    load = new LoopLoad(0.1, 0.4);
    assertThat(measureRoundMicros(100)).isBetween(9990L, 10_000L);
  }

  @Test
  void pausesForFewUnansweredBatchesOnlyOnContendedSharedCore() {
    policy.setFrameIntervalNanos(5000 * MICROSECOND_NANOS);
    recordWindow(2);
    recordWindow(2);
    load = new LoopLoad(0.15, 0.15);
    assertThat(measureRoundMicros(100)).isZero();
    policy.setRoundLimitNanos(10_000 * MICROSECOND_NANOS);
    assertThat(measureRoundMicros(100)).isBetween(9990L, 10_000L);
    load = new LoopLoad(0.15, 0.01);
    assertThat(measureRoundMicros(100)).isZero();
  }

  @Test
  void hasNoRoundOnAlmostIdleLoop() {
    load = new LoopLoad(0.03, 0);
    assertThat(measureRoundMicros(100)).isZero();
  }

  @Test
  void hasNoRoundForLatencyBoundSendersButStillPacesReads() {
    recordAppends(false);
    assertThat(measureRoundMicros(100)).isZero();
    assertThat(policy.getAppendScale()).isZero();
    assertThat(policy.getReadScale()).isEqualTo(0.25);
  }

  @Test
  void hasNoRoundOnceAppendsHaveStopped() {
    nowNanos += 101_000 * MICROSECOND_NANOS;
    assertThat(measureRoundMicros(100)).isZero();
  }

  @Test
  void pollsAtOnceAfterEmptyOrLargePoll() {
    assertThat(measureRoundMicros(0)).isZero();
    assertThat(measureRoundMicros(1 << 20)).isBetween(745L, 750L);
    assertThat(measureRoundMicros(64 << 20)).isZero();
  }

  @Test
  void countsWorkTowardRound() {
    measureRoundMicros(100);
    nowNanos += 1000 * MICROSECOND_NANOS;
    policy.recordInput(100);
    assertThat(policy.getPollDelayNanos() / MICROSECOND_NANOS).isBetween(490L, 500L);
  }

  private void recordWindow(int concurrency) {
    nowNanos += 100_000 * MICROSECOND_NANOS;
    policy.recordAppend(true);
    policy.addConcurrency(concurrency);
  }

  private void recordAppends(boolean deferrable) {
    for (int index = 0; index < 1000; index++) {
      policy.recordAppend(deferrable);
    }
  }

  private long measureRoundMicros(int inputBytes) {
    policy.beginPoll();
    policy.recordInput(inputBytes);
    return policy.getPollDelayNanos() / MICROSECOND_NANOS;
  }
}
