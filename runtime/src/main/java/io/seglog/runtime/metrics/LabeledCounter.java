package io.seglog.runtime.metrics;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * One count for each list of label values. Beyond {@code maxSeriesCount} lists, the counts go to
 * one more series, whose labels are all {@link #OVERFLOW_LABEL}.
 */
public final class LabeledCounter {
  public static final String OVERFLOW_LABEL = "(other)";

  private final List<String> overflowLabels;
  private final int maxSeriesCount;
  private final Map<List<String>, LongAdder> countsByLabels = new ConcurrentHashMap<>();
  private Map<List<String>, Long> countsAtLastRemoval = Map.of();

  LabeledCounter(int labelCount, int maxSeriesCount) {
    overflowLabels = Collections.nCopies(labelCount, OVERFLOW_LABEL);
    this.maxSeriesCount = maxSeriesCount;
  }

  /** The result may be kept only if {@link #removeIdleSeries} is never called. */
  public LongAdder getSeries(List<String> labelValues) {
    LongAdder count = countsByLabels.get(labelValues);
    return count != null ? count : addSeries(labelValues);
  }

  public Map<List<String>, Long> readCounts() {
    var counts = new HashMap<List<String>, Long>();
    countsByLabels.forEach((labels, count) -> counts.put(labels, count.sum()));
    return counts;
  }

  /** Makes room for new label values, by removing each series that is as at the previous call. */
  public synchronized void removeIdleSeries() {
    Map<List<String>, Long> counts = readCounts();
    counts.forEach((labels, count) -> {
      if (count.equals(countsAtLastRemoval.get(labels))) {
        countsByLabels.remove(labels);
      }
    });
    counts.keySet().retainAll(countsByLabels.keySet());
    countsAtLastRemoval = counts;
  }

  private synchronized LongAdder addSeries(List<String> labelValues) {
    int seriesCount = countsByLabels.size() - (countsByLabels.containsKey(overflowLabels) ? 1 : 0);
    boolean fits = seriesCount < maxSeriesCount || countsByLabels.containsKey(labelValues);
    return countsByLabels.computeIfAbsent(
        fits ? labelValues : overflowLabels, _ -> new LongAdder());
  }
}
