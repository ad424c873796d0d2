package io.seglog.replication;

import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.storage.StoredSegment;
import org.jspecify.annotations.Nullable;

/**
 * A range whose committed records this data loop serves, as its leader or as a follower. The
 * instance stays valid across rolls that keep that role.
 */
public interface ReadableRange {
  /** Observes a range. A range with a listener stays loaded. */
  interface Listener {
    /** The commit offset advanced. The listener may read the range or remove itself. */
    void onCommit();

    /** Called last: the range moved ({@code NOT_LEADER}), lost its quorum, or was deleted. */
    void onRangeEnd(Failure cause);
  }

  RangeId getRangeId();

  default int getEpoch() {
    return getRoute().getEpoch();
  }

  Route getRoute();

  /** Returns a lower bound of the first retained offset. */
  long getStartOffset();

  /** Adopts a start offset that the shard has applied. */
  void raiseStartOffset(long startOffset);

  /** Returns the epoch below which a route is of a deleted topic of the same name, or 0. */
  int getTopicFirstEpoch();

  /** Returns an offset below which all records are committed. It may be stale. */
  long getCommitOffset();

  /** Returns whether a reader at {@code offset} only has to wait for a commit. */
  boolean isAtEnd(long offset);

  /** As {@link #isAtEnd(long)}, where a commit may also be that of a marker. */
  default boolean isAtEnd(long offset, Isolation isolation) {
    return isAtEnd(offset)
        || (isolation == Isolation.READ_COMMITTED
            && offset < getCommitOffset()
            && offset >= getLastStableOffset());
  }

  /** Returns an offset below which no transaction is open, and at least the start offset. */
  long getLastStableOffset();

  /** Returns null if the range has no transactional batch, or is on another broker. */
  @Nullable TransactionTable getTransactions();

  /**
   * Returns the local replica that holds the committed {@code offset}, if it is the active segment
   * or one that was sealed recently. The latter is {@linkplain StoredSegment#markSealed marked}.
   * Returns null once the replica's {@linkplain Segments#READ_LEASE_NANOS read lease} has expired.
   */
  @Nullable StoredSegment findLocalSegment(long offset);

  void addListener(Listener listener);

  void removeListener(Listener listener);
}
