package io.seglog.server.activity;

import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.ActivityWindow;
import io.seglog.protocol.message.LabeledValue;
import io.seglog.runtime.metrics.DurationHistogram;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Pure functions on {@link Activity} messages. Each result has a bounded size. */
public final class Activities {
  /** The limit of each list of {@link LabeledValue}. */
  public static final int MAX_ROW_COUNT = 200;

  private Activities() {}

  public static Activity mergeActivities(List<Activity> parts) {
    var windowsByEnd = new TreeMap<Long, ActivityWindow>();
    for (Activity part : parts) {
      part.getWindowsList()
          .forEach(
              window -> windowsByEnd.merge(window.getEndMillis(), window, Activities::sumWindows));
    }
    long[] times =
        parts.stream()
            .mapToLong(Activity::getReportedAtMillis)
            .filter(time -> time != 0)
            .sorted()
            .toArray();
    long reportedAtMillis = times.length == 0 ? 0 : times[times.length / 2];
    // A broker whose clock is wrong reports other windows.
    long spanMillis = (long) ActivityHistory.MAX_WINDOW_COUNT * ActivityHistory.WINDOW_MILLIS;
    windowsByEnd
        .keySet()
        .removeIf(endMillis -> Math.abs(endMillis - reportedAtMillis) > spanMillis);
    return Activity.newBuilder()
        .setReportedAtMillis(reportedAtMillis)
        .addAllWindows(windowsByEnd.values())
        .addAllThrottles(mergeRows(parts, Activity::getThrottlesList))
        .addAllErrors(mergeRows(parts, Activity::getErrorsList))
        .addAllLags(mergeRows(parts, Activity::getLagsList))
        .addAllAppendLatencies(mergeRows(parts, Activity::getAppendLatenciesList))
        .addAllMeasuredShardIds(
            parts.stream().flatMap(part -> part.getMeasuredShardIdsList().stream()).toList())
        .setCompleteSinceMillis(
            parts.stream().mapToLong(Activity::getCompleteSinceMillis).max().orElse(0))
        .setUnmeasuredRangeCount(parts.stream().mapToLong(Activity::getUnmeasuredRangeCount).sum())
        .setMeasuringBrokerCount(parts.stream().mapToInt(Activity::getMeasuringBrokerCount).sum())
        .build();
  }

  /** Interpolates within a bucket, as Prometheus does. Returns -1 if all counts are 0. */
  public static long computeQuantileMicros(List<Long> bucketCounts, double quantile) {
    double rank = quantile * (double) bucketCounts.stream().mapToLong(Long::longValue).sum();
    for (int index = 0; index < bucketCounts.size(); index++) {
      long count = bucketCounts.get(index);
      if (count > 0 && rank <= (double) count) {
        long lowerNanos = index == 0 ? 0 : DurationHistogram.getUpperBoundNanos(index - 1);
        long upperNanos =
            index == DurationHistogram.BUCKET_COUNT - 1
                ? lowerNanos
                : DurationHistogram.getUpperBoundNanos(index);
        return Math.round(
            ((double) lowerNanos + (double) (upperNanos - lowerNanos) * rank / (double) count)
                / 1000);
      }
      rank -= (double) count;
    }
    return -1;
  }

  /** Returns the rows with the greatest values, in descending order. */
  static List<LabeledValue> rankRows(Map<List<String>, Long> valuesByLabels) {
    return valuesByLabels.entrySet().stream()
        .sorted(
            Map.Entry.<List<String>, Long>comparingByValue()
                .reversed()
                .thenComparing(Comparator.comparing(entry -> entry.getKey().getFirst())))
        .limit(MAX_ROW_COUNT)
        .map(entry ->
            LabeledValue.newBuilder()
                .addAllLabels(entry.getKey())
                .setValue(entry.getValue())
                .build())
        .toList();
  }

  /** Returns the sum of the figures, with the time of {@code first}. */
  static ActivityWindow sumWindows(ActivityWindow first, ActivityWindow second) {
    return combineWindows(first, second, 1);
  }

  static ActivityWindow subtractWindow(ActivityWindow first, ActivityWindow second) {
    return combineWindows(first, second, -1);
  }

  private static ActivityWindow combineWindows(
      ActivityWindow first, ActivityWindow second, int sign) {
    return ActivityWindow.newBuilder()
        .setEndMillis(first.getEndMillis())
        .addAllAppendCounts(
            combineCounts(first.getAppendCountsList(), second.getAppendCountsList(), sign))
        .addAllFetchCounts(
            combineCounts(first.getFetchCountsList(), second.getFetchCountsList(), sign))
        .setAppendedBytes(first.getAppendedBytes() + sign * second.getAppendedBytes())
        .setFetchedBytes(first.getFetchedBytes() + sign * second.getFetchedBytes())
        .setErrorCount(first.getErrorCount() + sign * second.getErrorCount())
        .setThrottleMicros(first.getThrottleMicros() + sign * second.getThrottleMicros())
        .build();
  }

  /** Omits trailing zeros, so that an idle window is small. */
  private static List<Long> combineCounts(List<Long> first, List<Long> second, int sign) {
    return IntStream.range(0, Math.max(first.size(), second.size()))
        .mapToObj(index ->
            (index < first.size() ? first.get(index) : 0)
                + sign * (index < second.size() ? second.get(index) : 0))
        .toList()
        .reversed()
        .stream()
        .dropWhile(count -> count == 0)
        .toList()
        .reversed();
  }

  private static List<LabeledValue> mergeRows(
      List<Activity> parts, Function<Activity, List<LabeledValue>> getRows) {
    var valuesByLabels = new HashMap<List<String>, Long>();
    for (Activity part : parts) {
      getRows
          .apply(part)
          .forEach(row -> valuesByLabels.merge(row.getLabelsList(), row.getValue(), Long::sum));
    }
    return rankRows(valuesByLabels);
  }
}
