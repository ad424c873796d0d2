package io.seglog.loadgen;

import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The values of some counters on each broker that answered. */
public record MetricSample(Map<BrokerInfo, List<Long>> valuesByBroker) {
  /** Asks all {@code brokers} at once, and waits for each answer or failure. */
  public static MetricSample read(
      List<BrokerInfo> brokers,
      Function<BrokerInfo, CompletableFuture<BrokerStatus>> requestStatus) {
    var valuesByBroker = new ConcurrentHashMap<BrokerInfo, List<Long>>();
    brokers.stream()
        .map(broker ->
            requestStatus
                .apply(broker)
                .thenAccept(status -> valuesByBroker.put(broker, status.getMetricValuesList()))
                .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return new MetricSample(valuesByBroker);
  }

  /**
   * Returns the increase of a counter on {@code broker}; it starts at 0 if {@code start} lacks it.
   */
  public long getIncrease(MetricSample start, BrokerInfo broker, int metricIndex) {
    return Math.max(0, getValue(broker, metricIndex) - start.getValue(broker, metricIndex));
  }

  private long getValue(BrokerInfo broker, int metricIndex) {
    List<Long> values = valuesByBroker.get(broker);
    return values == null ? 0 : values.get(metricIndex);
  }
}
