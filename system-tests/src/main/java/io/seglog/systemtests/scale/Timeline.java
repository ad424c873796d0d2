package io.seglog.systemtests.scale;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Latencies by series, and by the second in which each operation was due. The fault starts at
 * second 0. Thread-safe.
 */
final class Timeline {
  enum Series {
    APPEND,
    END_TO_END,
    /** Appends that the fault is allowed to stop. */
    ISOLATED_APPEND,
    /** From the creation of a churned topic to its first acknowledged record. */
    CHURN,
    /** The operations that all start with the fault. */
    BURST,
    LOOKUP,
    /** Operations of any other series that failed, except isolated ones. */
    FAILURE,
    /** Those of {@link #APPEND} whose range had a leader that the fault does not affect. */
    LIVE_LEADER_APPEND,
    /**
     * Those of {@link #LIVE_LEADER_APPEND} that needed their producer's first lookup of a topic.
     */
    FIRST_APPEND,
    /** The longest other append of each range that had the same leader after the scenario. */
    KEPT_LEADER_APPEND
  }

  /** The encoded latencies of one second of one series. */
  record Bucket(Series series, int second, String histogram) {}

  static final int END_SECOND = Integer.MAX_VALUE;
  private static final int FIRST_STALL_SECOND = -1;
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  private final long faultNanos;
  private final Map<Series, TreeMap<Integer, Histogram>> microsBySeries =
      new EnumMap<>(Series.class);

  Timeline(long faultNanos) {
    this.faultNanos = faultNanos;
  }

  long getFaultNanos() {
    return faultNanos;
  }

  void recordSince(Series series, long dueNanos) {
    recordLatency(series, dueNanos, System.nanoTime() - dueNanos);
  }

  synchronized void recordLatency(Series series, long dueNanos, long latencyNanos) {
    int second = (int) Math.floorDiv(dueNanos - faultNanos, TimeUnit.SECONDS.toNanos(1));
    getHistogram(series, second).recordValue(Math.max(0, latencyNanos / 1000));
  }

  synchronized List<Integer> listSeconds(Series series) {
    return List.copyOf(getSeries(series).keySet());
  }

  /**
   * Returns a percentile of the seconds in {@code [fromSecond, toSecond)}, or NaN if they are
   * empty.
   */
  double getPercentileMillis(Series series, int fromSecond, int toSecond, double percentile) {
    Histogram micros = mergeSeconds(series, fromSecond, toSecond);
    return micros.getTotalCount() == 0
        ? Double.NaN
        : micros.getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns the longest latency, including that of operations in flight when the fault started. */
  double getStallMillis(Series series) {
    return getPercentileMillis(series, FIRST_STALL_SECOND, END_SECOND, 100);
  }

  /**
   * Returns whether {@link #getStallMillis} covers an operation that was due at {@code dueNanos}.
   */
  boolean countsAsStall(long dueNanos) {
    return dueNanos - faultNanos >= TimeUnit.SECONDS.toNanos(FIRST_STALL_SECOND);
  }

  long countOperations(Series series, int fromSecond, int toSecond) {
    return mergeSeconds(series, fromSecond, toSecond).getTotalCount();
  }

  /**
   * Counts the operations that were due from {@code fromSecond} and certainly ended before {@code
   * toSecond}.
   */
  long countCompletedWithin(Series series, int fromSecond, int toSecond) {
    return IntStream.range(fromSecond, toSecond - 1)
        .mapToLong(second ->
            mergeSeconds(series, second, second + 1)
                .getCountBetweenValues(0, TimeUnit.SECONDS.toMicros(toSecond - second - 1)))
        .sum();
  }

  /** Returns the latencies of each second as CSV. */
  String formatTable() {
    var table = new StringBuilder("series,second,count,p50_ms,p99_ms,max_ms\n");
    for (Series series : Series.values()) {
      for (int second : listSeconds(series)) {
        table
            .append(series)
            .append(',')
            .append(second)
            .append(',')
            .append(countOperations(series, second, second + 1));
        for (int percentile : List.of(50, 99, 100)) {
          table.append(',').append(getPercentileMillis(series, second, second + 1, percentile));
        }
        table.append('\n');
      }
    }
    return table.toString();
  }

  synchronized Bucket[] encodeBuckets() {
    var buckets = new ArrayList<Bucket>();
    microsBySeries.forEach((series, histograms) ->
        histograms.forEach((second, histogram) -> {
          var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int sizeBytes = histogram.encodeIntoByteBuffer(buffer);
          buckets.add(
              new Bucket(
                  series,
                  second,
                  Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes))));
        }));
    return buckets.toArray(Bucket[]::new);
  }

  synchronized void addBuckets(Bucket[] buckets) {
    for (Bucket bucket : buckets) {
      getHistogram(bucket.series, bucket.second)
          .add(
              Histogram.decodeFromByteBuffer(
                  ByteBuffer.wrap(Base64.getDecoder().decode(bucket.histogram)), 0));
    }
  }

  private synchronized Histogram mergeSeconds(Series series, int fromSecond, int toSecond) {
    var sum = new Histogram(SIGNIFICANT_DIGIT_COUNT);
    getSeries(series).subMap(fromSecond, Math.max(fromSecond, toSecond)).values().forEach(sum::add);
    return sum;
  }

  private Histogram getHistogram(Series series, int second) {
    return getSeries(series).computeIfAbsent(second, _ -> new Histogram(SIGNIFICANT_DIGIT_COUNT));
  }

  private SortedMap<Integer, Histogram> getSeries(Series series) {
    return microsBySeries.computeIfAbsent(series, _ -> new TreeMap<>());
  }
}
