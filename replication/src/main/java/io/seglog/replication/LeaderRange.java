package io.seglog.replication;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.storage.StoredSegment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A range that this data loop leads. The instance stays valid across rolls that keep the leader.
 */
public interface LeaderRange {
  /** Observes a range. A range with a listener stays loaded. */
  interface Listener {
    /** The commit offset advanced. The listener may read the range or remove itself. */
    void onCommit();

    /** Called last: the range moved ({@code NOT_LEADER}), was fenced, or was deleted. */
    void onLeadershipEnd(Failure cause);
  }

  RangeId getRangeId();

  String getTopicName();

  int getEpoch();

  Route getRoute();

  /** Returns a lower bound of the first retained offset. */
  long getStartOffset();

  /** Returns the offset below which all records are committed. Stale on a deposed leader. */
  long getCommitOffset();

  /**
   * Reports a commit offset that covers every append acknowledged before this call, by any broker.
   * Confirms leadership with a follower, or with the shard if no segment is active.
   */
  void confirmCommitOffset(Consumer<Result<Long>> callback);

  /**
   * Returns the local replica that holds the committed {@code offset}, if it is the active segment
   * or one that this instance sealed recently. The latter is {@linkplain StoredSegment#markSealed
   * marked}.
   */
  @Nullable StoredSegment findLocalSegment(long offset);

  void addListener(Listener listener);

  void removeListener(Listener listener);
}
