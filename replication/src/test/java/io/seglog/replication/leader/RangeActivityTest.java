package io.seglog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RangeActivityTest {
  private final RangeActivity activity = new RangeActivity(0);
  private long nowNanos;

  @Test
  void reportsFullRateSoonAfterHandover() {
    addSamples(2, 1, 100_000);
    assertThat(activity.getBytesPerSecond()).isBetween(99_000L, 101_000L);
  }

  @Test
  void reportsNoRateForSingleWrite() {
    addSamples(3, 100, 600);
    assertThat(activity.getBytesPerSecond()).isZero();
  }

  @Test
  void reportsLongTermRateJustAfterRareWrite() {
    addSamples(101, 10, 600);
    assertThat(activity.getBytesPerSecond()).isBetween(50L, 80L);
  }

  private void addSamples(int seconds, int writeIntervalSeconds, int writeBytes) {
    for (int second = 0; second < seconds; second++) {
      activity.recordCommit(second % writeIntervalSeconds == 0 ? writeBytes : 0);
      activity.addSample(nowNanos += TimeUnit.SECONDS.toNanos(1));
    }
  }
}
