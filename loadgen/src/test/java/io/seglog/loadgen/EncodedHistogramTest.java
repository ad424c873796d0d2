package io.seglog.loadgen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class EncodedHistogramTest {
  @Test
  void unionWeightsEachHistogramByItsCount() {
    LatencySummary union =
        EncodedHistogram.summarizeUnion(
            List.of(encodeLatencies(2_000, 995), encodeLatencies(500_000, 5)));

    assertThat(union.p99()).isCloseTo(2, withinPercentage(1));
    assertThat(union.p999()).isCloseTo(500, withinPercentage(1));
  }

  private static EncodedHistogram encodeLatencies(long latencyMicros, long count) {
    Histogram histogram = LatencyRecorder.createHistogram();
    histogram.recordValueWithCount(latencyMicros, count);
    return EncodedHistogram.encode(histogram);
  }
}
