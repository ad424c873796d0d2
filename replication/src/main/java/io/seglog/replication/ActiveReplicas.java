package io.seglog.replication;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.peer.TopicLog;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What reads and maintenance need from the leaders and followers of this data loop. */
public interface ActiveReplicas {
  /** Returns whether this incarnation still leads, follows or recovers the segment. */
  boolean isActive(SegmentId segmentId);

  /**
   * Returns whether this incarnation writes the segment, or receives it from a live leader. The
   * link then reports a seal or a deletion, also one that happened while it was held.
   */
  boolean isReplicating(SegmentId segmentId);

  /** Returns the budget that maintenance shares with the rolls and recoveries of this loop. */
  BackgroundBudget getBackgroundBudget();

  TopicLog getTopicLog();

  /** Returns the commit offset that the segment's leader published to this replica, or -1. */
  long getPublishedCommitOffset(SegmentId segmentId);

  /**
   * Fences the segment, and drops its in-memory state, after its shard has sealed or deleted it.
   */
  void releaseSegment(SegmentId segmentId);

  /** Returns the highest recent latency of the appends that this loop leads, or 0. */
  long getAppendLatencyNanos();

  /**
   * Reports a range whose leader replicates it and publishes its offsets to this loop, or else
   * null. {@code callback} may run inline.
   */
  void openFollowedRange(RangeId rangeId, Consumer<@Nullable ReadableRange> callback);

  /** Brings about the seal of a segment that this incarnation leads or follows. */
  void requestSeal(SegmentId segmentId);

  /**
   * Starts a recovery seal of a segment that its shard reports as active, unless one is running.
   */
  void recoverSegment(RangeId rangeId, SegmentInfo segment);

  /**
   * Runs {@code listener} when a local replica stops being active, unless it is marked as sealed
   * and the shard is known to list it as complete. Maintenance then reconciles it with the shard.
   */
  void setUnresolvedReplicaListener(Consumer<SegmentId> listener);
}
