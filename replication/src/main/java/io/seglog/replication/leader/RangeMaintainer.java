package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerTable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Visits each loaded range when it has work: every second while it is written, and otherwise
 * rarely. A visit samples the write rate, plans an age roll, expires producers, and refreshes or
 * unloads the range. Visits are spread over the ticks, so that many ranges cause no pause.
 */
final class RangeMaintainer {
  private static final int QUIET_VISIT_SECONDS = 15;
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_VISITS_PER_TICK = 8192;
  private static final int UNLOAD_SECONDS = 30;
  private static final int EXPIRY_INTERVAL_SECONDS = 10;

  // These bound the effect of a RANGE_CHANGE notice that a shard's earlier leader did not deliver.
  private static final int IDLE_REFRESH_SECONDS = 15;
  private static final int ACTIVE_REFRESH_SECONDS = 120;

  /**
   * A broker that hears no gossip may get no notice either, while its own calls and its clients
   * work. The shards then give its idle ranges to others, which the readers must learn.
   */
  private static final int SILENT_REFRESH_SECONDS = 2;

  /** The part of a range's state that only this class uses. */
  static final class Visit {
    private final LedRange range;
    private ScheduledVisit scheduled = new ScheduledVisit();
    private boolean quiet;
    private int nextExpirySeconds;
    private int refreshDueSeconds = -1;

    /** This range's part of the loop's total. */
    private long twoCopyBytes;

    /** Whether the read of a change that the shard has announced failed. */
    private boolean changeUnread;

    private boolean polling;

    Visit(LedRange range) {
      this.range = range;
    }

    boolean isQuiet() {
      return quiet;
    }
  }

  /** A queue entry. An obsolete one has no visit, so that it retains no unloaded range. */
  private static final class ScheduledVisit {
    @Nullable Visit visit;
  }

  private final LeaderContext context;
  private final RangeSweeper sweeper;

  private final NavigableMap<Long, Deque<ScheduledVisit>> visitsByTick = new TreeMap<>();

  private long twoCopyBytes;
  private boolean areAllPeersSilent;

  /** How many more ranges this period may seal, to free what small prefixes have borrowed. */
  private long reclaimCount;

  private int reclaimPeriodEndSeconds;

  RangeMaintainer(LeaderContext context, RangeSweeper sweeper) {
    this.context = context;
    this.sweeper = sweeper;
    context
        .getLoop()
        .environment()
        .metrics()
        .registerGauge(
            "replication_two_copy_bytes",
            "Bytes of led active segments that have no third replica.",
            this::getTwoCopyBytes);
  }

  /** Returns the bytes of active segments that had no third replica at their last visit. */
  long getTwoCopyBytes() {
    return twoCopyBytes;
  }

  /** Visits a range within a second, after its load, a write or a change of its state. */
  void requestVisit(Visit visit) {
    visit.quiet = false;
    scheduleVisit(visit, Ticker.TICKS_PER_SECOND);
  }

  /**
   * Reads a change that the shard has announced. The shard does not repeat a notice that it
   * delivered, so a failed read is retried within a second, and then at every visit.
   */
  void readChange(Visit visit) {
    visit.range.refreshState(result -> {
      if (result.isFailure()) {
        visit.refreshDueSeconds = context.getSeconds();
        if (!visit.changeUnread) {
          visit.range.requestVisitIfQuiet();
        }
      }
      visit.changeUnread = result.isFailure();
    });
  }

  void removeRange(Visit visit, boolean wasLast) {
    setTwoCopyBytes(visit, 0);
    visit.scheduled.visit = null;
    visit.quiet = false;
    if (wasLast) {
      visitsByTick.clear();
    }
  }

  void onTick(Collection<LedRange> loadedRanges) {
    long borrowedCount =
        context.admission().updateRangeReserve(context.table().countAdmittedRanges());
    reclaimCount = Math.min(reclaimCount, borrowedCount);
    if (borrowedCount > 0 && context.getSeconds() >= reclaimPeriodEndSeconds) {
      reclaimPeriodEndSeconds = context.getSeconds() + QUIET_VISIT_SECONDS;
      reclaimCount = borrowedCount;
    }
    boolean wereAllPeersSilent = areAllPeersSilent;
    areAllPeersSilent = context.getLoop().membership().areAllPeersSilent();
    if (areAllPeersSilent && !wereAllPeersSilent) {
      loadedRanges.stream().filter(this::mustPollShard).forEach(LedRange::requestVisitIfQuiet);
    }
    for (int count = 0;
        count < MAX_VISITS_PER_TICK
            && !visitsByTick.isEmpty()
            && visitsByTick.firstKey() <= context.getTick();
        count++) {
      Map.Entry<Long, Deque<ScheduledVisit>> due = visitsByTick.firstEntry();
      Visit visit = due.getValue().remove().visit;
      if (due.getValue().isEmpty()) {
        visitsByTick.pollFirstEntry();
      }
      if (visit != null) {
        visitRange(visit);
      }
    }
  }

  private void visitRange(Visit visit) {
    LedRange range = visit.range;
    // Recoveries load ranges regardless of the limit.
    int unloadSeconds =
        context.admission().isAtLoadLimit(context.table().countLoadedRanges()) ? 1 : UNLOAD_SECONDS;
    if (range.getPhase() == LedRange.Phase.IDLE && range.getUnusedSeconds() >= unloadSeconds) {
      if (!range.hasUnknownProposal()) {
        range.endLeadership(
            Failures.create(ErrorCode.RANGE_UNAVAILABLE, "the idle range was unloaded"));
        return;
      }
      // No broker would hold or roll a segment that opens after the unloading. A read cannot rule
      // that out, but a repeated proposal ends the epoch.
      range.openSegmentIfIdle();
    }
    range.sampleActivity();
    ActiveSegment segment = range.getSegment();
    setTwoCopyBytes(visit, segment == null ? 0 : segment.getTwoCopyBytes());
    boolean quiet =
        range.getIdleNanos() >= QUIET_NANOS && !range.isInTransition() && visit.twoCopyBytes == 0;
    long delaySeconds = quiet && !mustPollShard(range) ? QUIET_VISIT_SECONDS : 1;
    if (segment != null) {
      long dueNanos = segment.getOpenedAtNanos() + range.getMaxSegmentAgeNanos();
      long remainingNanos = dueNanos - context.getNanoTime();
      if (remainingNanos <= SECOND_NANOS) {
        sweeper.planAgeRoll(range, dueNanos);
      } else if (reclaimCount > 0 && exceedsShare(range)) {
        // A quiet range gets no successor, and then unloads.
        reclaimCount--;
        sweeper.planAgeRoll(range, context.getNanoTime() + SECOND_NANOS);
      }
      delaySeconds = Math.clamp(remainingNanos / SECOND_NANOS, 1, delaySeconds);
      expireProducers(visit, segment.getProducers());
    }
    visit.quiet = delaySeconds > 1;
    scheduleVisit(visit, delaySeconds * Ticker.TICKS_PER_SECOND);
    if (!mustPollShard(range)) {
      refreshIfDue(visit);
    } else if (!visit.polling && range.getSecondsSinceShardRead() >= SILENT_REFRESH_SECONDS) {
      visit.polling = true;
      range.refreshState(result -> {
        visit.polling = false;
        if (result.isFailure() && mustPollShard(range)) {
          range.failReaders(
              Failures.create(
                  ErrorCode.RANGE_UNAVAILABLE,
                  "the leader reaches neither its peers nor the shard"));
        }
      });
    }
  }

  private boolean exceedsShare(LedRange range) {
    return range.getIdleNanos() >= TimeUnit.SECONDS.toNanos(UNLOAD_SECONDS)
        && requireNonNull(range.getPrefixUsage()).getRangeCount()
            > context.admission().computeRangeShare(context.table().countAdmittedRanges());
  }

  private boolean mustPollShard(LedRange range) {
    return areAllPeersSilent && range.getPhase() == LedRange.Phase.IDLE;
  }

  private void setTwoCopyBytes(Visit visit, long sizeBytes) {
    twoCopyBytes += sizeBytes - visit.twoCopyBytes;
    visit.twoCopyBytes = sizeBytes;
  }

  private void scheduleVisit(Visit visit, long delayTicks) {
    visit.scheduled.visit = null;
    visit.scheduled = new ScheduledVisit();
    visit.scheduled.visit = visit;
    visitsByTick
        .computeIfAbsent(context.getTick() + delayTicks, _ -> new ArrayDeque<>())
        .add(visit.scheduled);
  }

  /** Scans a table only near a limit on producers. Otherwise its next seal expires entries. */
  private void expireProducers(Visit visit, ProducerTable producers) {
    int nowSeconds = context.getSeconds();
    if (nowSeconds >= visit.nextExpirySeconds
        && (producers.isNearlyFull() || context.admission().isAtProducerLimit(producers))) {
      visit.nextExpirySeconds = nowSeconds + EXPIRY_INTERVAL_SECONDS;
      context.producerExpiry().evictExpiredProducers(producers, /* atLimit= */ true, nowSeconds);
    }
  }

  /** An election affects all ranges of its shard at once, so the active ones spread their reads. */
  private void refreshIfDue(Visit visit) {
    LedRange range = visit.range;
    boolean idle = range.getPhase() == LedRange.Phase.IDLE;
    if ((!idle && range.getPhase() != LedRange.Phase.WRITING) || !range.mayHaveMissedNotice()) {
      visit.refreshDueSeconds = -1;
      visit.changeUnread = false;
    } else if (visit.refreshDueSeconds < 0 && !idle) {
      visit.refreshDueSeconds =
          context.getSeconds()
              + context
                  .getLoop()
                  .environment()
                  .random()
                  .nextInt(ACTIVE_REFRESH_SECONDS - 2 * QUIET_VISIT_SECONDS);
    } else if (idle
        ? range.getSecondsSinceShardRead() >= IDLE_REFRESH_SECONDS
        : context.getSeconds() >= visit.refreshDueSeconds) {
      visit.refreshDueSeconds = context.getSeconds() + ACTIVE_REFRESH_SECONDS - QUIET_VISIT_SECONDS;
      if (visit.changeUnread) {
        readChange(visit);
      } else {
        range.refreshState(_ -> {});
      }
    }
  }
}
