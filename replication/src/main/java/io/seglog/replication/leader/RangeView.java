package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.peer.Routes;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of a {@link LedRange}: its route, its offsets and its last sealed replicas. It
 * is a superclass because a separate object would cost each acknowledgement and push a cache miss.
 */
abstract sealed class RangeView implements LeaderRange permits LedRange {
  private static final int RETAINED_SEGMENT_COUNT = 4;

  private final RangeId rangeId;
  private final List<Listener> listeners = new ArrayList<>(0);
  private final List<StoredSegment> sealedSegments = new ArrayList<>(0);

  /** The newest state in which this broker leads or recovers the range, without producer state. */
  private RangeState state = RangeState.getDefaultInstance();

  private Route route = Route.getDefaultInstance();

  // Copies, because each acknowledgement and push needs them, and the originals miss the cache.
  private int routeEpoch;
  private long startOffset;

  private long retentionStartOffset;
  private long commitOffset;

  RangeView(RangeId rangeId) {
    this.rangeId = rangeId;
  }

  @Override
  public RangeId getRangeId() {
    return rangeId;
  }

  @Override
  public String getTopicName() {
    return state.getTopicName();
  }

  @Override
  public int getEpoch() {
    return routeEpoch;
  }

  @Override
  public Route getRoute() {
    return route;
  }

  @Override
  public long getStartOffset() {
    return startOffset;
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

  boolean hasListeners() {
    return !listeners.isEmpty();
  }

  RangeState getState() {
    return state;
  }

  void publishState(RangeState newState) {
    state = newState.toBuilder().clearProducerState().build();
    route = Routes.createRoute(newState);
    routeEpoch = route.getEpoch();
    applyRetention(retentionStartOffset);
  }

  /** Retention removes only sealed segments, so no later state has a lower start offset. */
  void applyRetention(long newStartOffset) {
    retentionStartOffset = Math.max(retentionStartOffset, newStartOffset);
    // A deposed leader may be behind, and must not report a start above its commit offset.
    startOffset =
        Math.max(
            state.getStartOffset(), Math.min(retentionStartOffset, state.getSealedEndOffset()));
  }

  void publishCommitOffset(long newCommitOffset) {
    commitOffset = newCommitOffset;
    // Backwards, so that a listener may remove itself.
    for (int i = listeners.size() - 1; i >= 0; i--) {
      listeners.get(i).onCommit();
    }
  }

  void publishLeadershipEnd(Failure cause) {
    while (!listeners.isEmpty()) {
      listeners.removeLast().onLeadershipEnd(cause);
    }
  }

  void addSealedSegment(StoredSegment stored) {
    sealedSegments.addFirst(stored);
    if (sealedSegments.size() > RETAINED_SEGMENT_COUNT) {
      sealedSegments.removeLast();
    }
  }

  @Nullable StoredSegment findSealedSegment(long offset) {
    for (StoredSegment sealed : sealedSegments) {
      long endOffset = Math.min(sealed.getEndOffset(), sealed.getSealedEndOffset());
      if (offset >= sealed.getBaseOffset() && offset < endOffset && !sealed.isDeleted()) {
        return sealed;
      }
    }
    return null;
  }
}
