package io.seglog.replication.peer;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.TrafficCounter;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commit offset, listeners and last sealed replicas of a led or followed range. */
public abstract class ObservedRange extends TrafficCounter implements ReadableRange {
  private static final int RETAINED_SEGMENT_COUNT = 4;

  private final RangeId rangeId;
  private final List<Listener> listeners = new ArrayList<>(0);
  private final List<StoredSegment> sealedSegments = new ArrayList<>(0);
  private long commitOffset;

  protected ObservedRange(RangeId rangeId) {
    this.rangeId = rangeId;
  }

  @Override
  public RangeId getRangeId() {
    return rangeId;
  }

  @Override
  public long getCommitOffset() {
    return commitOffset;
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }

  protected boolean hasListeners() {
    return !listeners.isEmpty();
  }

  protected void publishCommitOffset(long newCommitOffset) {
    commitOffset = newCommitOffset;
    // Backwards, so that a listener may remove itself.
    for (int i = listeners.size() - 1; i >= 0; i--) {
      listeners.get(i).onCommit();
    }
  }

  protected void publishEnd(Failure cause) {
    while (!listeners.isEmpty()) {
      listeners.removeLast().onRangeEnd(cause);
    }
  }

  protected void addSealedSegment(StoredSegment stored) {
    sealedSegments.addFirst(stored);
    if (sealedSegments.size() > RETAINED_SEGMENT_COUNT) {
      sealedSegments.removeLast();
    }
  }

  protected @Nullable StoredSegment findSealedSegment(long offset) {
    if (isCompacted()) {
      return null;
    }
    for (StoredSegment sealed : sealedSegments) {
      long endOffset = Math.min(sealed.getEndOffset(), sealed.getSealedEndOffset());
      if (offset >= sealed.getBaseOffset() && offset < endOffset && !sealed.isDeleted()) {
        return sealed;
      }
    }
    return null;
  }
}
