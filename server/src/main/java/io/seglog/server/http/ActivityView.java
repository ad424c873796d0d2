package io.seglog.server.http;

import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.ActivityWindow;
import io.seglog.protocol.message.LabeledValue;
import io.seglog.protocol.message.UsageTables;
import io.seglog.security.Principal;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import io.seglog.server.activity.Activities;
import io.seglog.server.activity.ActivityHistory;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link Activity} that one principal may see, as the console shows it.
 *
 * @param showsCluster if false, only the principal's own throttling and groups are present
 */
record ActivityView(
    boolean showsCluster,
    long endMillis,
    long completeSinceMillis,
    List<Point> points,
    List<LabeledValue> throttles,
    List<LabeledValue> lags,
    List<LabeledValue> errors,
    List<LabeledValue> appendLatencies,
    boolean isLagPartial,
    List<Integer> missingBrokerIds) {

  /** Some brokers may not have ended a window that is younger than this. */
  private static final long MIN_WINDOW_AGE_MILLIS = 1000;

  private static final double WINDOW_SECONDS = ActivityHistory.WINDOW_MILLIS / 1000.0;

  /** The figures of one window. A latency is -1 if the window has no such request. */
  record Point(
      long endMillis,
      long appendMedianMicros,
      long appendTailMicros,
      long fetchMedianMicros,
      long fetchTailMicros,
      double appendedBytesPerSecond,
      double fetchedBytesPerSecond,
      double errorsPerSecond,
      double throttledConnectionCount) {

    static Point fromWindow(ActivityWindow window) {
      return new Point(
          window.getEndMillis(),
          Activities.computeQuantileMicros(window.getAppendCountsList(), 0.5),
          Activities.computeQuantileMicros(window.getAppendCountsList(), 0.99),
          Activities.computeQuantileMicros(window.getFetchCountsList(), 0.5),
          Activities.computeQuantileMicros(window.getFetchCountsList(), 0.99),
          (double) window.getAppendedBytes() / WINDOW_SECONDS,
          (double) window.getFetchedBytes() / WINDOW_SECONDS,
          (double) window.getErrorCount() / WINDOW_SECONDS,
          (double) window.getThrottleMicros() / 1e6 / WINDOW_SECONDS);
    }
  }

  /** {@code principal} is null if security is off. */
  static ActivityView fromTables(UsageTables tables, @Nullable Principal principal) {
    Activity activity = tables.getActivity();
    boolean showsCluster =
        principal == null || principal.isAllowed(Permission.DESCRIBE, ResourceKind.CLUSTER, "");
    Activity visible = showsCluster ? activity : Activity.getDefaultInstance();
    long endMillis = activity.getReportedAtMillis() - MIN_WINDOW_AGE_MILLIS;
    return new ActivityView(
        showsCluster,
        endMillis,
        visible.getCompleteSinceMillis(),
        visible.getWindowsList().stream()
            .filter(window -> window.getEndMillis() <= endMillis)
            .map(Point::fromWindow)
            .toList(),
        filterRows(
            activity.getThrottlesList(),
            name -> principal == null || showsCluster || name.equals(principal.getName())),
        filterRows(
            activity.getLagsList(),
            group ->
                principal == null
                    || principal.isAllowed(Permission.DESCRIBE, ResourceKind.GROUP, group)),
        visible.getErrorsList(),
        visible.getAppendLatenciesList(),
        activity.getUnmeasuredRangeCount() > 0
            || activity.getMeasuringBrokerCount() > 0
            // A broker may have omitted its part of a listed group's lag.
            || activity.getLagsCount() >= Activities.MAX_ROW_COUNT
            || tables.getMissingShardIdsCount() > 0,
        tables.getMissingBrokerIdsList());
  }

  private static List<LabeledValue> filterRows(
      List<LabeledValue> rows, Predicate<String> isVisible) {
    return rows.stream().filter(row -> isVisible.test(row.getLabels(0))).toList();
  }
}
