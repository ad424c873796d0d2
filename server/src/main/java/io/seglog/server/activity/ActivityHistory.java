package io.seglog.server.activity;

import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.ActivityWindow;
import io.seglog.runtime.Environment;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.metrics.RequestMetrics;
import io.seglog.security.ThrottleMeter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * One broker's request metrics of the last 10 minutes. Windows end at multiples of 5 s on the wall
 * clock, so that those of different brokers can be added.
 */
public final class ActivityHistory {
  public static final int WINDOW_MILLIS = 5000;
  public static final int MAX_WINDOW_COUNT = 120;

  /** The windows of one minute, which the rankings cover. */
  private static final int RANKED_WINDOW_COUNT = 12;

  private final Environment environment;
  private final long startMillis;
  private final RecentIncrease throttles;
  private final RecentIncrease errors;
  private final ArrayDeque<ActivityWindow> windows = new ArrayDeque<>();
  private ActivityWindow lastTotals = ActivityWindow.getDefaultInstance();
  private long endedWindowCount;

  ActivityHistory(Environment environment) {
    this.environment = environment;
    startMillis = environment.clock().getEpochMillis();
    throttles =
        new RecentIncrease(
            ThrottleMeter.registerCounter(environment.metrics()), RANKED_WINDOW_COUNT);
    errors =
        new RecentIncrease(
            RequestMetrics.registerErrors(environment.metrics()), RANKED_WINDOW_COUNT);
    scheduleWindowEnd();
  }

  Activity.Builder describeHistory(int brokerId) {
    Activity.Builder activity =
        Activity.newBuilder()
            .setReportedAtMillis(environment.clock().getEpochMillis())
            .setCompleteSinceMillis(startMillis)
            .addAllWindows(windows)
            .addAllThrottles(throttles.rankSeries())
            .addAllErrors(errors.rankSeries());
    List<Long> appendCounts =
        windows.reversed().stream()
            .limit(RANKED_WINDOW_COUNT)
            .reduce(ActivityWindow.getDefaultInstance(), Activities::sumWindows)
            .getAppendCountsList();
    long latencyMicros = Activities.computeQuantileMicros(appendCounts, 0.99);
    if (latencyMicros >= 0) {
      activity
          .addAppendLatenciesBuilder()
          .addLabels(Integer.toString(brokerId))
          .setValue(latencyMicros);
    }
    return activity;
  }

  /** The millisecond keeps a timer that fires early on the wall clock out of the old window. */
  private void scheduleWindowEnd() {
    long delayMillis =
        WINDOW_MILLIS + 1L - Math.floorMod(environment.clock().getEpochMillis(), WINDOW_MILLIS);
    environment.eventLoop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::endWindow);
  }

  private void endWindow() {
    Metrics metrics = environment.metrics();
    long nowMillis = environment.clock().getEpochMillis();
    ActivityWindow totals =
        ActivityWindow.newBuilder()
            .setEndMillis(nowMillis - Math.floorMod(nowMillis, WINDOW_MILLIS))
            .addAllAppendCounts(listBucketCounts(RequestMetrics.APPEND_DURATION))
            .addAllFetchCounts(listBucketCounts(RequestMetrics.FETCH_DURATION))
            .setAppendedBytes(metrics.getValue("appended_bytes"))
            .setFetchedBytes(metrics.getValue(RequestMetrics.FETCHED_BYTES))
            .build();
    windows.add(
        Activities.subtractWindow(totals, lastTotals).toBuilder()
            .setErrorCount(errors.endWindow())
            .setThrottleMicros(throttles.endWindow())
            .build());
    lastTotals = totals;
    if (windows.size() > MAX_WINDOW_COUNT) {
      windows.remove();
    }
    if (++endedWindowCount % MAX_WINDOW_COUNT == 0) {
      throttles.removeIdleSeries();
    }
    scheduleWindowEnd();
  }

  private List<Long> listBucketCounts(String name) {
    return LongStream.of(environment.metrics().sumBucketCounts(name)).boxed().toList();
  }
}
