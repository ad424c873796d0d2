package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.metadata.offsets.SessionStarts;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StartChange;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which starts of one offset session the shard keeps, and which of them members get.
 *
 * <p>A Kafka member that loses a range without a commit applies {@code auto.offset.reset} again. No
 * request has that policy, so the shard stores a start only where the member's position is known. A
 * range's first owner does not get it, because {@code none} must fail there. The starts end with
 * the last reader, as its positions do on Kafka, unless a fault may have made it leave.
 */
final class StartPositions {
  interface Owner {
    /** Returns whether a Kafka member may have been assigned the topic. */
    boolean hasKafkaReader();

    long getNanoTime();

    /** Returns when a broker last joined, failed or changed its state. */
    long getBrokerChangeNanos();
  }

  private final OffsetSession session;
  private final Owner owner;

  /** For how long after a fault the starts outlive their readers. */
  private final long gracePeriodNanos;

  private final BitSet assignedRanges = new BitSet();

  /** The assigned ranges whose owners may have fetched their offsets. */
  private final BitSet fetchedRanges = new BitSet();

  /** The ranges whose owners may have lost a position. */
  private final BitSet resumableRanges = new BitSet();

  private long graceDeadlineNanos;

  /** A change of the brokers before this time has not affected the current readers. */
  private long readersSinceNanos;

  /** The range count at the last search for empty ranges. */
  private int observedRangeCount;

  private boolean hasReaders;
  private boolean mayHaveObservedStarts;

  /** Whether an earlier coordinator had readers, of which none has been seen here. */
  private boolean awaitsReaders;

  StartPositions(OpenTopic topic, long gracePeriodNanos, Owner owner) {
    this.gracePeriodNanos = gracePeriodNanos;
    this.owner = owner;
    session = topic.session();
    SessionStarts stored = session.getStarts();
    hasReaders = stored.hasKafkaReaders();
    awaitsReaders = hasReaders;
    mayHaveObservedStarts = hasReaders || stored.hasObservedStarts();
    readersSinceNanos = owner.getNanoTime();
    graceDeadlineNanos = readersSinceNanos;
    if (hasReaders
        || (mayHaveObservedStarts
            && TimeUnit.MILLISECONDS.toNanos(session.getIdleMillis()) < gracePeriodNanos)) {
      resumableRanges.set(0, topic.getRangeCount());
      extendGracePeriod(readersSinceNanos);
    }
  }

  /** Returns whether the topic's deletion may have left an offset reset marker. */
  boolean mayHaveReaders() {
    return hasReaders || session.getStarts().hasKafkaReaders();
  }

  /**
   * Returns whether a Kafka member may have a position in a range with neither an offset nor a
   * start.
   */
  boolean hasUnknownPosition(int rangeCount) {
    return hasReaders
        && !(fetchedRanges.isEmpty() && resumableRanges.isEmpty())
        && !session.hasAllPositions(rangeCount);
  }

  /** Returns whether an owner of each range has fetched its start here, or all have offsets. */
  boolean areAllRangesStarted(int rangeCount) {
    return fetchedRanges.cardinality() >= rangeCount
        || session.getCommittedRangeCount() >= rangeCount;
  }

  /** Call this before the member that gets {@code rangeIndexes} counts as a reader. */
  void recordAssignment(List<Integer> rangeIndexes, int rangeCount) {
    updateReaders(rangeCount);
    for (int index : rangeIndexes) {
      if (index >= 0 && index < rangeCount) {
        assignedRanges.set(index);
        if (fetchedRanges.get(index)) {
          resumableRanges.set(index);
        }
      }
    }
    storeReaders(rangeCount);
  }

  /** Stores the ends that a member has listed for ranges without an offset. */
  void recordListedEnds(List<RangeStart> ends) {
    if (hasReaders) {
      var change = StartChange.newBuilder();
      ends.stream()
          .filter(end -> end.hasOffset() && end.getRangeIndex() >= 0)
          .filter(end ->
              assignedRanges.get(end.getRangeIndex()) || resumableRanges.get(end.getRangeIndex()))
          .forEach(end ->
              change
                  .addRangesBuilder()
                  .setRangeIndex(end.getRangeIndex())
                  .setOffset(end.getOffset()));
      session.changeStarts(change.build());
    }
  }

  /**
   * Starts the ranges from {@code firstIndex} on at their first records, which were all appended
   * after the readers had subscribed. Their first owners get these starts too.
   */
  void recordAddedRanges(int firstIndex, int rangeCount) {
    if (hasReaders) {
      var change = StartChange.newBuilder();
      for (int index = firstIndex; index < rangeCount; index++) {
        change.addRangesBuilder().setRangeIndex(index).setOffset(0);
      }
      resumableRanges.set(firstIndex, rangeCount);
      session.changeStarts(change.build());
    }
  }

  /** The members lose the topic's ranges in an outage, and some leave the group. */
  void recordOutage() {
    if (mayHaveObservedStarts) {
      resumableRanges.or(assignedRanges);
      extendGracePeriod(owner.getNanoTime());
    }
  }

  /**
   * Records a fetch of the offsets, and returns the {@code starts} that it may have. After a fault,
   * a member may list its end on another broker, so one that {@code usesLatest} then gets a listed
   * end as its offset. Any other gets it only by listing the end, which reveals its policy.
   */
  List<RangeStart> selectStarts(List<RangeStart> starts, boolean usesLatest) {
    fetchedRanges.or(assignedRanges);
    return starts.stream()
        .filter(start ->
            start.getSource() != RangeStart.Source.OBSERVED
                || resumableRanges.get(start.getRangeIndex()))
        .map(start ->
            start.getIsOnlyForLatest() && usesLatest && isInGracePeriod()
                ? start.toBuilder().clearIsOnlyForLatest().build()
                : start)
        .toList();
  }

  /** Call this after a member has stopped reading the topic, and periodically. */
  void updateReaders(int rangeCount) {
    if (owner.hasKafkaReader()) {
      awaitsReaders = false;
      storeReaders(rangeCount);
    } else if (!mayHaveObservedStarts) {
      return;
    } else if (!isInGracePeriod()) {
      clearStarts();
    } else if (hasReaders && !awaitsReaders) {
      hasReaders = false;
      session.changeStarts(StartChange.newBuilder().setHasKafkaReaders(false).build());
    }
  }

  /** Makes the next members apply {@code auto.offset.reset}. */
  void clearStarts() {
    if (mayHaveObservedStarts) {
      session.changeStarts(
          StartChange.newBuilder()
              .setHasKafkaReaders(false)
              .setClearsObservedStarts(true)
              // Until a member has fetched the new topic's offsets, the marker's readers may
              // return.
              .setClearsResetMarker(!fetchedRanges.isEmpty())
              .build());
    }
    hasReaders = false;
    awaitsReaders = false;
    mayHaveObservedStarts = false;
    observedRangeCount = 0;
    List.of(assignedRanges, fetchedRanges, resumableRanges).forEach(BitSet::clear);
  }

  private void storeReaders(int rangeCount) {
    if (!mayHaveObservedStarts) {
      mayHaveObservedStarts = true;
      readersSinceNanos = owner.getNanoTime();
    }
    if (!hasReaders || (observedRangeCount < rangeCount && !session.hasAllPositions(rangeCount))) {
      hasReaders = true;
      observedRangeCount = rangeCount;
      session.changeStarts(
          StartChange.newBuilder().setHasKafkaReaders(true).setObservesEmptyRanges(true).build());
    }
  }

  /** KafkaJS leaves its group and starts again once its retries of a broker are exhausted. */
  private boolean isInGracePeriod() {
    if (owner.getBrokerChangeNanos() - readersSinceNanos > 0) {
      extendGracePeriod(owner.getBrokerChangeNanos());
    }
    return owner.getNanoTime() - graceDeadlineNanos < 0;
  }

  private void extendGracePeriod(long faultNanos) {
    if (faultNanos + gracePeriodNanos - graceDeadlineNanos > 0) {
      graceDeadlineNanos = faultNanos + gracePeriodNanos;
    }
  }
}
