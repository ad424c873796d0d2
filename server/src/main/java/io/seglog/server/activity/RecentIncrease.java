package io.seglog.server.activity;

import io.seglog.protocol.message.LabeledValue;
import io.seglog.runtime.metrics.LabeledCounter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The increase of each series of a counter during the last windows. */
final class RecentIncrease {
  private final LabeledCounter counter;
  private final int windowCount;
  private final ArrayDeque<Map<List<String>, Long>> increases = new ArrayDeque<>();
  private Map<List<String>, Long> lastCounts = Map.of();

  RecentIncrease(LabeledCounter counter, int windowCount) {
    this.counter = counter;
    this.windowCount = windowCount;
  }

  /** Returns the increase of all series in the window that ends now. */
  long endWindow() {
    Map<List<String>, Long> counts = counter.readCounts();
    var increase = new HashMap<List<String>, Long>();
    counts.forEach((labels, count) -> {
      long difference = count - lastCounts.getOrDefault(labels, 0L);
      if (difference > 0) {
        increase.put(labels, difference);
      }
    });
    lastCounts = counts;
    increases.add(increase);
    if (increases.size() > windowCount) {
      increases.remove();
    }
    return increase.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Call this just after {@link #endWindow}, so that a series that returns starts at 0. */
  void removeIdleSeries() {
    counter.removeIdleSeries();
    lastCounts.keySet().retainAll(counter.readCounts().keySet());
  }

  List<LabeledValue> rankSeries() {
    var sums = new HashMap<List<String>, Long>();
    increases.forEach(
        increase -> increase.forEach((labels, value) -> sums.merge(labels, value, Long::sum)));
    return Activities.rankRows(sums);
  }
}
