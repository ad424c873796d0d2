package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.peer.ObservedRange;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.peer.Ticker;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of a {@link RangeLeaderStateMachine}: its route and its offsets. It is a
 * superclass because a separate object would cost each acknowledgement and push a cache miss.
 */
abstract sealed class RangeView extends ObservedRange implements LeaderRange
    permits RangeLeaderStateMachine {
  /** The newest state in which this broker leads or recovers the range, without producer state. */
  private RangeState state = RangeState.getDefaultInstance();

  private Route route = Route.getDefaultInstance();

  // Copies, because each acknowledgement and push needs them, and the originals miss the cache.
  private int routeEpoch;
  private long startOffset;

  private long retentionStartOffset;

  RangeView(RangeId rangeId, Ticker ticker) {
    super(rangeId, ticker);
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
  public boolean isAtEnd(long offset) {
    return offset == getCommitOffset();
  }

  abstract @Nullable ActiveSegment getSegment();

  @Override
  public long getActiveMaxTimestamp() {
    ActiveSegment segment = getSegment();
    return segment == null ? -1 : segment.getCommittedMaxTimestamp();
  }

  RangeState getState() {
    return state;
  }

  /** Keeps a config that has overtaken {@code newState}. */
  void publishState(RangeState newState) {
    RangeState.Builder merged = newState.toBuilder().clearProducerState().clearTransactions();
    if (newState.getTopicVersion() < state.getTopicVersion()) {
      merged.setConfig(state.getConfig()).setTopicVersion(state.getTopicVersion());
    }
    state = merged.build();
    route = Routes.createRoute(newState);
    routeEpoch = route.getEpoch();
    applyRetention(retentionStartOffset);
  }

  void applyConfig(TopicConfig config, long topicVersion) {
    if (topicVersion > state.getTopicVersion()) {
      state = state.toBuilder().setConfig(config).setTopicVersion(topicVersion).build();
      ActiveSegment segment = getSegment();
      if (segment != null) {
        segment.applyLimits(state);
      }
    }
  }

  @Override
  public int getTopicFirstEpoch() {
    return state.getTopicFirstEpoch();
  }

  @Override
  public void raiseStartOffset(long newStartOffset) {
    applyRetention(newStartOffset);
  }

  /** A start offset only rises, so it also holds for a state that was read earlier. */
  void applyRetention(long newStartOffset) {
    retentionStartOffset = Math.max(retentionStartOffset, newStartOffset);
    long previousStartOffset = startOffset;
    // A deposed leader may be behind, and must not report a start above its commit offset.
    long endOffset = Math.max(state.getSealedEndOffset(), getCommitOffset());
    startOffset = Math.max(state.getStartOffset(), Math.min(retentionStartOffset, endOffset));
    ActiveSegment segment = getSegment();
    if (segment != null && startOffset != previousStartOffset) {
      segment.publishStartOffset();
    }
  }
}
