package io.seglog.runtime.metrics;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * The metrics of one process, read by the HTTP endpoint and by the simulator's coverage report.
 * Names are in snake case, without the {@code seglog_} prefix and the {@code _total} suffix. There
 * are no labels, so cardinality is fixed. Loops that use the same name share one metric.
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

  /** A distribution of durations. */
  public record Histogram(String name, String help, DurationHistogram value) implements Metric {}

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

  public DurationHistogram registerHistogram(String name, String help) {
    return ((Histogram)
            metricsByName.computeIfAbsent(
                name, _ -> new Histogram(name, help, new DurationHistogram())))
        .value();
  }

  /** Returns all metrics in name order. */
  public Collection<Metric> getMetrics() {
    return List.copyOf(metricsByName.values());
  }

  /** Returns a counter's or gauge's value, a histogram's count, or 0 for an unregistered name. */
  public long getValue(String name) {
    return switch (metricsByName.get(name)) {
      case null -> 0;
      case Counter counter -> counter.value().sum();
      case Gauge gauge -> gauge.getValue();
      case Histogram histogram -> histogram.value().getTotalCount();
    };
  }
}
