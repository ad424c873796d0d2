package io.seglog.replication.peer;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.TrafficCounter;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.loop.SharedCallbacks;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commit offset, listeners and last sealed replicas of a led or followed range. */
public abstract class ObservedRange extends TrafficCounter implements ReadableRange {
  private static final int RETAINED_SEGMENT_COUNT = 4;

  private record SealedReplica(StoredSegment stored, long leaseEndNanos) {}

  private final RangeId rangeId;
  private final List<Listener> listeners = new ArrayList<>(0);
  private final List<SealedReplica> sealedSegments = new ArrayList<>(0);
  private final Ticker ticker;
  private long commitOffset;

  /** The end of the active replica's read lease, once it is frozen. */
  private @Nullable Long frozenLeaseEndNanos;

  protected ObservedRange(RangeId rangeId, Ticker ticker) {
    this.ticker = ticker;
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
  public long getLastStableOffset() {
    TransactionTable transactions = getTransactions();
    return transactions == null
        ? commitOffset
        : Math.max(
            transactions.advanceLastStableOffset(commitOffset),
            Math.min(getStartOffset(), commitOffset));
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
      SharedCallbacks.completeCaller(Listener::onCommit, listeners.get(i));
    }
  }

  protected void publishEnd(Failure cause) {
    while (!listeners.isEmpty()) {
      SharedCallbacks.completeCaller(listeners.removeLast()::onRangeEnd, cause);
    }
  }

  /** Starts the read lease of the active replica, which may be sealed from now on. */
  protected void startReadLease() {
    if (frozenLeaseEndNanos == null) {
      frozenLeaseEndNanos = ticker.getNanoTime() + Segments.READ_LEASE_NANOS;
    }
  }

  /** Moves the active replica, if it still exists, and its read lease to the sealed replicas. */
  protected void retireActiveSegment(@Nullable StoredSegment stored) {
    if (stored != null && frozenLeaseEndNanos != null) {
      sealedSegments.addFirst(new SealedReplica(stored, frozenLeaseEndNanos));
    }
    frozenLeaseEndNanos = null;
    if (sealedSegments.size() > RETAINED_SEGMENT_COUNT) {
      sealedSegments.removeLast();
    }
  }

  /** Implements {@link #findLocalSegment}, given the {@code active} replica if there is one. */
  protected @Nullable StoredSegment findLeasedSegment(@Nullable StoredSegment active, long offset) {
    if (ticker.hasRecentPause()) {
      return null;
    }
    if (active != null && offset >= active.getBaseOffset()) {
      return frozenLeaseEndNanos == null || isUnexpired(frozenLeaseEndNanos) ? active : null;
    }
    for (SealedReplica replica : sealedSegments) {
      StoredSegment sealed = replica.stored();
      long endOffset = Math.min(sealed.getEndOffset(), sealed.getSealedEndOffset());
      if (offset >= sealed.getBaseOffset() && offset < endOffset && !sealed.isDeleted()) {
        return isUnexpired(replica.leaseEndNanos()) ? sealed : null;
      }
    }
    return null;
  }

  private boolean isUnexpired(long leaseEndNanos) {
    return ticker.getNanoTime() - leaseEndNanos < 0;
  }
}
