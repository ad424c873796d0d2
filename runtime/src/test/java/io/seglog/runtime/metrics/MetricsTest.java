package io.seglog.runtime.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private final Metrics metrics = new Metrics();

  @Test
  void sumsHistogramPartsWithInclusiveUpperBounds() {
    metrics.registerHistogram("wait", "", "protocol", "kafka").recordNanos(125_000);
    metrics.registerHistogram("wait", "", "protocol", "kafka").recordNanos(125_001);
    metrics.registerHistogram("wait", "", "protocol", "native").recordNanos(Long.MAX_VALUE / 2);

    var histogram = (Metrics.Histogram) metrics.getMetrics().iterator().next();
    assertThat(histogram.sumCounts(List.of("kafka")::equals)).startsWith(1, 1, 0).endsWith(0);
    assertThat(histogram.sumMicros(List.of("kafka")::equals)).isEqualTo(250);
    assertThat(metrics.sumBucketCounts("wait")).startsWith(1, 1, 0).endsWith(1);
  }

  @Test
  void boundsSeriesAndReusesThoseThatAreIdle() {
    LabeledCounter counter = metrics.registerLabeledCounter("delay", "", List.of("name"), 2);
    List.of("a", "b", "c", "d", "a").forEach(name -> counter.getSeries(List.of(name)).increment());
    assertThat(counter.readCounts())
        .containsOnly(
            entry(List.of("a"), 2L), entry(List.of("b"), 1L), entry(List.of("(other)"), 2L));

    counter.removeIdleSeries();
    counter.getSeries(List.of("a")).increment();
    counter.removeIdleSeries();
    counter.getSeries(List.of("e")).increment();

    assertThat(counter.readCounts()).containsOnly(entry(List.of("a"), 3L), entry(List.of("e"), 1L));
  }
}
