package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparseProducerDetectorTest {
  private final SparseProducerDetector detector = new SparseProducerDetector();

  @Test
  void delaysOnlySmallRequestsOfConnectionWithManyPartitions() {
    assertThat(detector.recordRequest(3, 1500, 400)).isTrue();
    assertThat(detector.recordRequest(3, 1 << 20, 400)).isFalse();
    assertThat(detector.recordRequest(3, 1500, 8)).isFalse();
  }

  @Test
  void stopsDelayingSenderThatAwaitsEachRecord() {
    assertThat(detector.recordRequest(1, 500, 400)).isFalse();
    detector.recordRequest(2, 1000, 400);
    assertThat(IntStream.range(0, 100).filter(_ -> detector.recordRequest(1, 500, 400))).hasSize(7);
  }
}
