package io.seglog.runtime.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PauseDetectorTest {
  private static final long MAX_GAP_NANOS = 100;

  @ParameterizedTest
  @CsvSource({
    "0, 0, false",
    "0, 100, false",
    "0, 101, true",
    "-50, 101, true",
    "9223372036854775800, 100, false",
    "9223372036854775800, 101, true"
  })
  void reportsOnlyGapAboveLimit(long startNanos, long gapNanos, boolean isPause) {
    var detector = new PauseDetector(MAX_GAP_NANOS, startNanos);
    long nowNanos = startNanos + gapNanos;

    assertThat(detector.isRunOverdue(nowNanos)).isEqualTo(isPause);
    assertThat(detector.recordRun(nowNanos)).isEqualTo(isPause);
    assertThat(detector.getPauseEndNanos()).isEqualTo(isPause ? nowNanos : startNanos);
    assertThat(detector.recordRun(nowNanos + MAX_GAP_NANOS)).isFalse();
  }

  @Test
  void ignoresTimeWithStoppedTimer() {
    var detector = new PauseDetector(MAX_GAP_NANOS, 0, -500);
    detector.recordTimerStart(1000);

    assertThat(detector.recordRun(1100)).isFalse();
    assertThat(detector.getPauseEndNanos()).isEqualTo(-500);
    assertThat(detector.recordRun(1201)).isTrue();
  }
}
