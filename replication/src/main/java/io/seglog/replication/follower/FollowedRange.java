package io.seglog.replication.follower;

import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.Route;
import io.seglog.replication.peer.ObservedRange;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.storage.StoredSegment;
import org.jspecify.annotations.Nullable;

/**
 * What readers see of a range that this broker follows. Its offsets come only from the leader or
 * from an applied seal: two durable copies prove nothing, because the leader may seal below them.
 */
final class FollowedRange extends ObservedRange {
  private FollowerReplica replica;

  /** The newest known route, to which readers are redirected. */
  private Route nextRoute;

  FollowedRange(FollowerReplica replica, Ticker ticker) {
    super(replica.segmentId.rangeId(), ticker);
    this.replica = replica;
    nextRoute = replica.route;
    advanceCommitOffset(replica.getPublishedCommitOffset());
  }

  @Override
  public String getTopicName() {
    return replica.decodeState().getTopicName();
  }

  @Override
  public int getEpoch() {
    return replica.segmentId.epoch();
  }

  @Override
  public Route getRoute() {
    return replica.route;
  }

  @Override
  public long getStartOffset() {
    return replica.startOffset;
  }

  @Override
  public void raiseStartOffset(long startOffset) {
    replica.startOffset = Math.max(replica.startOffset, startOffset);
  }

  @Override
  public int getTopicFirstEpoch() {
    return replica.decodeState().getTopicFirstEpoch();
  }

  /** A reader that comes from the leader can be ahead of the last commit notice. */
  @Override
  public boolean isAtEnd(long offset) {
    return offset == getCommitOffset()
        || (offset > getCommitOffset() && offset <= replica.stored.getEndOffset());
  }

  @Override
  public @Nullable StoredSegment findLocalSegment(long offset) {
    return findLeasedSegment(replica.stored, offset);
  }

  @Override
  public @Nullable TransactionTable getTransactions() {
    return replica.producers.getTransactions();
  }

  void advanceCommitOffset(long offset) {
    if (offset > getCommitOffset()) {
      publishCommitOffset(offset);
    }
  }

  void applySeal(AppliedSeal seal) {
    if (seal.getSegment().getEpoch() == getEpoch()) {
      nextRoute = seal.getRoute();
      advanceCommitOffset(Math.min(seal.getEndOffset(), replica.stored.getEndOffset()));
    }
  }

  /** Continues with {@code successor} if that needs no round trip to its leader. */
  void followSuccessor(FollowerReplica successor) {
    long baseOffset = successor.stored.getBaseOffset();
    if (hasListeners()
        && !successor.catchingUp
        && successor.stream.isPublishing()
        && baseOffset >= getCommitOffset()) {
      startReadLease();
      retireActiveSegment(replica.stored);
      successor.startOffset = Math.max(successor.startOffset, replica.startOffset);
      replica.view = null;
      successor.view = this;
      replica = successor;
      nextRoute = successor.route;
      advanceCommitOffset(baseOffset);
    }
  }

  void redirectReaders() {
    replica.view = null;
    publishEnd(Routes.createRedirect(nextRoute));
  }
}
