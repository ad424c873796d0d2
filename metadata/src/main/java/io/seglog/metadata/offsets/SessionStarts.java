package io.seglog.metadata.offsets;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupStarts;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StartChange;
import java.util.BitSet;
import java.util.List;

/**
 * What an {@link OffsetSession} knows of the stored starts, and the change that it has to store.
 */
public final class SessionStarts {
  private static final StartChange NO_CHANGE = StartChange.getDefaultInstance();

  private final BitSet observedRanges = new BitSet();
  private StartChange pendingChange = NO_CHANGE;
  private StartChange sentChange = NO_CHANGE;
  private boolean hasKafkaReaders;
  private boolean hasResetMarker;

  SessionStarts(GroupStarts stored) {
    confirmStarts(stored);
  }

  /** Returns the value that the shard has last reported. */
  public boolean hasKafkaReaders() {
    return hasKafkaReaders;
  }

  /** Returns the value that the shard has last reported. */
  public boolean hasResetMarker() {
    return hasResetMarker;
  }

  /** May still return true after the ranges have been committed. */
  public boolean hasObservedStarts() {
    return !observedRanges.isEmpty();
  }

  boolean coversOtherRanges(BitSet committedRanges, int rangeCount) {
    int index = committedRanges.nextClearBit(0);
    while (index < rangeCount && observedRanges.get(index)) {
      index = committedRanges.nextClearBit(index + 1);
    }
    return index >= rangeCount;
  }

  boolean hasStartOutside(BitSet committedRanges) {
    return observedRanges.stream().anyMatch(index -> !committedRanges.get(index));
  }

  boolean hasPendingChange() {
    return !pendingChange.equals(NO_CHANGE);
  }

  void addChange(StartChange change) {
    pendingChange = mergeChanges(pendingChange, change);
  }

  /** Returns the change for the next request, if there is one. */
  List<StartChange> beginWrite() {
    sentChange = pendingChange;
    pendingChange = NO_CHANGE;
    return sentChange.equals(NO_CHANGE) ? List.of() : List.of(sentChange);
  }

  void endWrite(Result<GroupOffsets> result) {
    if (result.isFailure()) {
      pendingChange = mergeChanges(sentChange, pendingChange);
    } else if (result.getValue().hasStarts()) {
      confirmStarts(result.getValue().getStarts());
    }
    sentChange = NO_CHANGE;
  }

  private void confirmStarts(GroupStarts stored) {
    hasKafkaReaders = stored.getHasKafkaReaders();
    hasResetMarker = stored.getHasResetMarker();
    observedRanges.clear();
    stored.getRangesList().stream()
        .filter(start -> start.getSource() == RangeStart.Source.OBSERVED)
        .forEach(start -> observedRanges.set(start.getRangeIndex()));
  }

  /**
   * Both changes have only {@code OBSERVED} ranges, and no rising {@code max_initial_range_count}.
   */
  private static StartChange mergeChanges(StartChange first, StartChange second) {
    StartChange.Builder merged = first.toBuilder();
    if (second.getClearsObservedStarts()) {
      merged.clearObservesEmptyRanges().clearRanges();
    }
    return merged.mergeFrom(second).build();
  }
}
