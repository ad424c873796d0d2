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
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seglog.runtime.metrics.DurationHistogram;
import io.seglog.runtime.metrics.LabeledCounter;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.security.Principal;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The broker's metrics at one moment, in the Prometheus text format. */
record MetricsPage(List<MetricSnapshot> brokerMetrics) {
  static final String NAME_PREFIX = "seglog_";
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MICROS_PER_SECOND = 1e6;

  /** {@code principal} is null if security is off. */
  static MetricsPage captureMetrics(Metrics metrics, @Nullable Principal principal) {
    return new MetricsPage(
        metrics.getMetrics().stream().map(metric -> captureMetric(metric, principal)).toList());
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

  private static MetricSnapshot captureMetric(
      Metrics.Metric metric, @Nullable Principal principal) {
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
      case Metrics.Histogram histogram -> {
        var snapshot = HistogramSnapshot.builder().name(name + "_seconds").help(metric.help());
        histogram.parts().stream()
            .map(Metrics.HistogramPart::labelValues)
            .distinct()
            .forEach(labelValues -> snapshot.dataPoint(captureHistogram(histogram, labelValues)));
        yield snapshot.build();
      }
      case Metrics.CounterFamily family -> captureCounters(name, family);
      case Metrics.GaugeFamily family -> captureGauges(name, family, principal);
    };
  }

  private static MetricSnapshot captureCounters(String name, Metrics.CounterFamily family) {
    var snapshot =
        CounterSnapshot.builder()
            .name(family.isDuration() ? name + "_seconds" : name)
            .help(family.help());
    family
        .value()
        .readCounts()
        .forEach((labelValues, count) ->
            snapshot.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(Labels.of(family.labelNames(), labelValues))
                    .value((double) count / (family.isDuration() ? MICROS_PER_SECOND : 1))
                    .build()));
    return snapshot.build();
  }

  /** A group that {@code principal} may not describe counts in the overflow series. */
  private static MetricSnapshot captureGauges(
      String name, Metrics.GaugeFamily family, @Nullable Principal principal) {
    var valuesByLabels = new HashMap<List<String>, Long>();
    family
        .source()
        .get()
        .forEach((labelValues, value) -> {
          boolean isHidden =
              principal != null
                  && family.labelNames().equals(List.of("group"))
                  && !principal.isAllowed(
                      Permission.DESCRIBE, ResourceKind.GROUP, labelValues.getFirst());
          valuesByLabels.merge(
              isHidden ? List.of(LabeledCounter.OVERFLOW_LABEL) : labelValues, value, Long::sum);
        });
    var snapshot = GaugeSnapshot.builder().name(name).help(family.help());
    valuesByLabels.forEach((labelValues, value) ->
        snapshot.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(family.labelNames(), labelValues))
                .value((double) value)
                .build()));
    return snapshot.build();
  }

  private static HistogramDataPointSnapshot captureHistogram(
      Metrics.Histogram histogram, List<String> labelValues) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    long[] counts = histogram.sumCounts(labelValues::equals);
    int lastIndex = counts.length - 1;
    for (int index = 0; index < lastIndex; index++) {
      buckets.bucket(
          (double) DurationHistogram.getUpperBoundNanos(index) / NANOS_PER_SECOND, counts[index]);
    }
    buckets.bucket(Double.POSITIVE_INFINITY, counts[lastIndex]);
    return HistogramDataPointSnapshot.builder()
        .labels(Labels.of(histogram.labelNames(), labelValues))
        .classicHistogramBuckets(buckets.build())
        .sum((double) histogram.sumMicros(labelValues::equals) / MICROS_PER_SECOND)
        .build();
  }
}
