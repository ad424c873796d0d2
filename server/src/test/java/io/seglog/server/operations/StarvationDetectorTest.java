package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StarvationDetectorTest {
  private long nowNanos;
  private long cpuNanos;
  private final StarvationDetector detector = new StarvationDetector(() -> cpuNanos, new Metrics());

  @Test
  void reportsRepeatedDelaysUntilLongAfterTheyEnd() {
    addSamples(4, 100, 10);
    assertThat(detector.isStarved()).isTrue();
    addSamples(100, 0, 10);
    assertThat(detector.isStarved()).isTrue();
    addSamples(100, 0, 10);
    assertThat(detector.isStarved()).isFalse();
  }

  @Test
  void ignoresIsolatedPauses() {
    for (int i = 0; i < 10; i++) {
      addSamples(1, 10_000, 0);
      assertThat(detector.isStarved()).isFalse();
      addSamples(1, 0, 0);
    }
  }

  @Test
  void ignoresDelaysThatItsOwnWorkCauses() {
    addSamples(20, 100, 150);
    assertThat(detector.isStarved()).isFalse();
  }

  private void addSamples(int count, long delayMillis, long cpuMillis) {
    for (int i = 0; i < count; i++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100 + delayMillis);
      cpuNanos += TimeUnit.MILLISECONDS.toNanos(cpuMillis);
      detector.addSample(nowNanos, TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
  }
}
