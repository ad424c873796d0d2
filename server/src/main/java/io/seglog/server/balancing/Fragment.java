package io.seglog.server.balancing;

import io.seglog.protocol.message.AffinityGroupStatus;
import io.seglog.protocol.message.FragmentReport;
import io.seglog.replication.RangeLoad;
import io.seglog.runtime.Clock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** The ranges of one affinity group that this broker leads, and what it knows of the others. */
final class Fragment {
  /** Covers the moves, and the time that the measured rates need to show them. */
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final double MIN_REPORTED_SHARE_CHANGE = 0.1;

  /** The time in which the other leaders report, and the rates of new ranges become known. */
  private static final long MEASURING_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MAX_UNMEASURED_BATCH_COUNT = 4;

  private final long label;
  private final Clock clock;
  private final long creationNanos;
  private final Set<Integer> otherLeaderIds = new TreeSet<>();
  private List<RangeLoad> ranges = List.of();

  private double measuredShare;
  private double reservedShare;
  private int reservedRangeCount;
  private long reservationEndNanos;
  private AffinityGroupStatus status = AffinityGroupStatus.getDefaultInstance();
  private long lastGrowthNanos;
  private double reportedShare;
  private long reportIntervalNanos;
  private long lastReportNanos;

  Fragment(long label, Clock clock) {
    this.label = label;
    this.clock = clock;
    creationNanos = clock.getNanoTime();
    reservationEndNanos = creationNanos;
    lastReportNanos = creationNanos;
    lastGrowthNanos = creationNanos;
  }

  long getLabel() {
    return label;
  }

  List<RangeLoad> getRanges() {
    return ranges;
  }

  void setRanges(List<RangeLoad> newRanges, double meanBytesPerSecond) {
    if (newRanges.size() > ranges.size() + ranges.size() / 10) {
      lastGrowthNanos = clock.getNanoTime();
    }
    ranges = newRanges;
    measuredShare =
        (double) ranges.stream().mapToLong(RangeLoad::recentBytesPerSecond).sum()
            / meanBytesPerSecond;
  }

  double getShare() {
    return isReserved() ? Math.max(measuredShare, reservedShare) : measuredShare;
  }

  int getRangeCount() {
    return isReserved() ? Math.max(ranges.size(), reservedRangeCount) : ranges.size();
  }

  void addReservation(double share, int rangeCount) {
    reservedShare = getShare() + share;
    reservedRangeCount = getRangeCount() + rangeCount;
    reservationEndNanos = clock.getNanoTime() + RESERVATION_NANOS;
  }

  /** Returns whether the fragment will probably be merged into one on another broker. */
  boolean isTransient() {
    boolean isNew = clock.getNanoTime() - creationNanos < MEASURING_NANOS;
    return !isReserved()
        && (isNew
            ? Shares.isOutlier(measuredShare, Math.max(1, status.getTotalShare()))
            : status.getScattered() && Shares.isOutlier(measuredShare, status.getTotalShare()));
  }

  /** Returns false while ranges that have just arrived make the share too low. */
  boolean isMeasured() {
    return clock.getNanoTime() - lastGrowthNanos >= MEASURING_NANOS
        || ranges.stream()
                .filter(range -> range.bytesPerSecond() == 0)
                .mapToLong(range -> range.writers().batchCount() - 2)
                .sum()
            <= MAX_UNMEASURED_BATCH_COUNT + ranges.size() / 4;
  }

  void requestReport() {
    reportIntervalNanos = 0;
  }

  /** Returns whether the fragment is new, or its group's leaders have recently changed. */
  boolean isChanging() {
    return reportIntervalNanos < MAX_REPORT_INTERVAL_NANOS;
  }

  boolean isReportDue() {
    return clock.getNanoTime() - lastReportNanos >= reportIntervalNanos
        || Math.abs(getShare() - reportedShare) >= MIN_REPORTED_SHARE_CHANGE
        || getRangeCount() == 0;
  }

  /** Returns the report to send now. Reports become rarer while the group keeps its leaders. */
  FragmentReport createReport(boolean gathering, int maxMovableRangeCount) {
    lastReportNanos = clock.getNanoTime();
    reportedShare = getShare();
    reportIntervalNanos =
        Math.clamp(2 * reportIntervalNanos, MIN_REPORT_INTERVAL_NANOS, MAX_REPORT_INTERVAL_NANOS);
    if (!isMeasured()) {
      requestReport();
    }
    return FragmentReport.newBuilder()
        .setLabel(label)
        .setExceedsBudget(ranges.size() > maxMovableRangeCount)
        .setUnmeasured(!isMeasured())
        .setOutlier(gathering && isTransient())
        .setShare((float) reportedShare)
        .setRangeCount(getRangeCount())
        .setNearby(
            2 * ranges.stream().filter(range -> range.writers().nearby()).count() > ranges.size())
        .setBytesPerSecond(ranges.stream().mapToLong(RangeLoad::bytesPerSecond).sum())
        .build();
  }

  void setStatus(AffinityGroupStatus newStatus) {
    if (newStatus.getLeaderCount() != status.getLeaderCount()) {
      reportIntervalNanos = MIN_REPORT_INTERVAL_NANOS;
    }
    status = newStatus;
    otherLeaderIds.clear();
    otherLeaderIds.addAll(status.getLeaderIdsList());
  }

  /** Returns whether {@code brokerId} leads a part of the group, as far as this broker knows. */
  boolean hasLeader(int brokerId) {
    return otherLeaderIds.contains(brokerId);
  }

  List<Integer> listLeaderIds() {
    return List.copyOf(otherLeaderIds);
  }

  boolean hasOtherLeaders() {
    return status.getLeaderCount() > 1;
  }

  void addLeader(int brokerId) {
    otherLeaderIds.add(brokerId);
  }

  private boolean isReserved() {
    return reservationEndNanos - clock.getNanoTime() > 0;
  }
}
