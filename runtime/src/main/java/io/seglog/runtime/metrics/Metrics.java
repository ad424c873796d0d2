package io.seglog.runtime.metrics;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The metrics of one process, read by the HTTP endpoint and by the simulator's coverage report.
 * Names are in snake case, without the {@code seglog_} prefix and the {@code _total} suffix. Each
 * metric has a bounded number of series. Loops that use the same name share one metric.
 */
public final class Metrics {
  /** A named metric with its help text. */
  public sealed interface Metric {
    String name();

    String help();
  }

  /** A count that only increases. */
  public record Counter(String name, String help, LongAdder value) implements Metric {}

  /** The sum of the current values of its sources. */
  public record Gauge(String name, String help, List<LongSupplier> sources) implements Metric {
    public long getValue() {
      return sources.stream().mapToLong(LongSupplier::getAsLong).sum();
    }
  }

  /** A distribution of durations: the sum of the parts that have equal label values. */
  public record Histogram(
      String name, String help, List<String> labelNames, List<HistogramPart> parts)
      implements Metric {
    /** Returns the count of each bucket, over the parts whose label values match {@code filter}. */
    public long[] sumCounts(Predicate<List<String>> filter) {
      return IntStream.range(0, DurationHistogram.BUCKET_COUNT)
          .mapToLong(index -> sumParts(filter, part -> part.getCount(index)))
          .toArray();
    }

    public long sumMicros(Predicate<List<String>> filter) {
      return sumParts(filter, DurationHistogram::getSumMicros);
    }

    private long sumParts(
        Predicate<List<String>> filter, ToLongFunction<DurationHistogram> getValue) {
      return parts.stream()
          .filter(part -> filter.test(part.labelValues()))
          .mapToLong(part -> getValue.applyAsLong(part.value()))
          .sum();
    }
  }

  /** What one loop records of a histogram. */
  public record HistogramPart(List<String> labelValues, DurationHistogram value) {}

  /** Counts by label values. If {@code isDuration}, they are microseconds. */
  public record CounterFamily(
      String name, String help, List<String> labelNames, boolean isDuration, LabeledCounter value)
      implements Metric {}

  /** Current values by label values. The source bounds their number. */
  public record GaugeFamily(
      String name, String help, List<String> labelNames, Supplier<Map<List<String>, Long>> source)
      implements Metric {}

  private final Map<String, Metric> metricsByName = new ConcurrentSkipListMap<>();

  public LongAdder registerCounter(String name, String help) {
    return ((Counter)
            metricsByName.computeIfAbsent(name, _ -> new Counter(name, help, new LongAdder())))
        .value();
  }

  /**
   * Adds a source to a gauge. A broker calls it on the control loop, so other loops should only
   * expose fields or sizes.
   */
  public void registerGauge(String name, String help, LongSupplier source) {
    ((Gauge)
            metricsByName.computeIfAbsent(
                name, _ -> new Gauge(name, help, new CopyOnWriteArrayList<>())))
        .sources()
        .add(source);
  }

  /** Returns a new part of the histogram, which one loop records. */
  public DurationHistogram registerHistogram(String name, String help) {
    return addHistogramPart(name, help, List.of(), List.of());
  }

  /** As the other overload, for the series with one value of a label. */
  public DurationHistogram registerHistogram(
      String name, String help, String labelName, String labelValue) {
    return addHistogramPart(name, help, List.of(labelName), List.of(labelValue));
  }

  public LabeledCounter registerLabeledCounter(
      String name, String help, List<String> labelNames, int maxSeriesCount) {
    return registerFamily(name, help, labelNames, /* isDuration= */ false, maxSeriesCount);
  }

  /** As {@link #registerLabeledCounter}, for microseconds that are exported as seconds. */
  public LabeledCounter registerDurationCounter(
      String name, String help, List<String> labelNames, int maxSeriesCount) {
    return registerFamily(name, help, labelNames, /* isDuration= */ true, maxSeriesCount);
  }

  /** {@code source} is called on the control loop, at each scrape. */
  public void registerLabeledGauge(
      String name, String help, List<String> labelNames, Supplier<Map<List<String>, Long>> source) {
    metricsByName.put(name, new GaugeFamily(name, help, labelNames, source));
  }

  /** Returns the bucket counts over all series, which are 0 for an unregistered name. */
  public long[] sumBucketCounts(String name) {
    return metricsByName.get(name) instanceof Histogram histogram
        ? histogram.sumCounts(_ -> true)
        : new long[DurationHistogram.BUCKET_COUNT];
  }

  /** Returns all metrics in name order. */
  public Collection<Metric> getMetrics() {
    return List.copyOf(metricsByName.values());
  }

  /** Returns the sum of all series, a histogram's count, or 0 for an unregistered name. */
  public long getValue(String name) {
    return switch (metricsByName.get(name)) {
      case null -> 0;
      case Counter counter -> counter.value().sum();
      case Gauge gauge -> gauge.getValue();
      case Histogram histogram -> LongStream.of(histogram.sumCounts(_ -> true)).sum();
      case CounterFamily family -> sumValues(family.value().readCounts());
      case GaugeFamily family -> sumValues(family.source().get());
    };
  }

  private static long sumValues(Map<List<String>, Long> valuesByLabels) {
    return valuesByLabels.values().stream().mapToLong(Long::longValue).sum();
  }

  private DurationHistogram addHistogramPart(
      String name, String help, List<String> labelNames, List<String> labelValues) {
    var part = new HistogramPart(labelValues, new DurationHistogram());
    ((Histogram)
            metricsByName.computeIfAbsent(
                name, _ -> new Histogram(name, help, labelNames, new CopyOnWriteArrayList<>())))
        .parts()
        .add(part);
    return part.value();
  }

  private LabeledCounter registerFamily(
      String name, String help, List<String> labelNames, boolean isDuration, int maxSeriesCount) {
    return ((CounterFamily)
            metricsByName.computeIfAbsent(
                name,
                _ ->
                    new CounterFamily(
                        name,
                        help,
                        labelNames,
                        isDuration,
                        new LabeledCounter(labelNames.size(), maxSeriesCount))))
        .value();
  }
}
