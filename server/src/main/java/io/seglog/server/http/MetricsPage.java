package io.seglog.server.http;

import com.google.protobuf.ByteString;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seglog.runtime.metrics.DurationHistogram;
import io.seglog.runtime.metrics.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The broker's metrics at one moment, in the Prometheus text format. */
record MetricsPage(List<MetricSnapshot> brokerMetrics) {
  static final String NAME_PREFIX = "seglog_";
  private static final double NANOS_PER_SECOND = 1e9;

  static MetricsPage captureMetrics(Metrics metrics) {
    return new MetricsPage(metrics.getMetrics().stream().map(MetricsPage::captureMetric).toList());
  }

  HttpResponse formatResponse() throws IOException {
    var registry = new PrometheusRegistry();
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    var snapshots = new ArrayList<>(brokerMetrics);
    registry.scrape().forEach(snapshots::add);
    return formatSnapshots(snapshots);
  }

  static HttpResponse formatSnapshots(List<MetricSnapshot> snapshots) throws IOException {
    ByteString.Output body = ByteString.newOutput();
    PrometheusTextFormatWriter.create().write(body, new MetricSnapshots(snapshots));
    return new HttpResponse(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteString());
  }

  private static MetricSnapshot captureMetric(Metrics.Metric metric) {
    String name = NAME_PREFIX + metric.name();
    return switch (metric) {
      case Metrics.Counter counter ->
          CounterSnapshot.builder()
              .name(name)
              .help(metric.help())
              .dataPoint(
                  CounterDataPointSnapshot.builder().value(counter.value().doubleValue()).build())
              .build();
      case Metrics.Gauge gauge ->
          GaugeSnapshot.builder()
              .name(name)
              .help(metric.help())
              .dataPoint(GaugeDataPointSnapshot.builder().value((double) gauge.getValue()).build())
              .build();
      case Metrics.Histogram histogram ->
          HistogramSnapshot.builder()
              .name(name + "_seconds")
              .help(metric.help())
              .dataPoint(captureHistogram(histogram.value()))
              .build();
    };
  }

  private static HistogramDataPointSnapshot captureHistogram(DurationHistogram histogram) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    int lastIndex = DurationHistogram.BUCKET_COUNT - 1;
    for (int index = 0; index < lastIndex; index++) {
      buckets.bucket(
          (double) DurationHistogram.getUpperBoundNanos(index) / NANOS_PER_SECOND,
          histogram.getCount(index));
    }
    buckets.bucket(Double.POSITIVE_INFINITY, histogram.getCount(lastIndex));
    return HistogramDataPointSnapshot.builder()
        .classicHistogramBuckets(buckets.build())
        .sum((double) histogram.getSumNanos() / NANOS_PER_SECOND)
        .build();
  }
}
