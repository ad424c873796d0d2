package io.seglog.replication.follower;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.replication.peer.PeerRequests;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.storage.StoredSegment;
import org.jspecify.annotations.Nullable;

/** The in-memory state of an active segment that this incarnation follows. */
final class FollowerReplica {
  final SegmentId segmentId;
  final Route route;
  final StoredSegment stored;
  final LeaderStream stream;
  final int slot;
  final long openSequence;
  final int openedAtSeconds;

  /** Saves recovery a scan. Only its transactions also cover earlier segments. */
  final ProducerTable producers = new ProducerTable();

  private long publishedCommitOffset;

  /** The range's start offset, as the leader last published it. */
  long startOffset;

  /** Set while readers may use this replica. */
  @Nullable FollowedRange view;

  /** When the last batch was stored, or else when the segment opened. */
  long lastWriteTick;

  /** Set once no further batch is accepted from the leader. */
  boolean fenced;

  /**
   * Set from a {@code SOLE} entry, or an opening as the sole follower, to a {@code REVOKE}: the
   * leader commits only with this replica, and has synced each of its batches.
   */
  boolean sole;

  /** Set from a resume of the link until the leader has sent the missed batches. */
  boolean catchingUp;

  /** Set if the leader's process is gone, or both followers have lost contact with it. */
  boolean failureConfirmed;

  /** The other follower's reply to a {@link LinkFence}, until a recovery uses it. */
  PeerRequests.@Nullable FenceReply linkFenceReply;

  /** When the {@link RecoverySchedule} starts the recovery regardless of its budget. */
  long deadlineTick;

  /** Part of the order of {@link RecoverySchedule}, which alone may change it. */
  boolean urgent;

  /**
   * Also part of that order. It is a copy, because {@code sole} can change while a replica waits.
   */
  boolean preferredWhenScheduled;

  /** Encoded, because only a recovery reads it, and the parsed form is several times larger. */
  private final byte[] encodedState;

  /** The producers of earlier segments, in {@code encodedState} and again in a checkpoint. */
  final int snapshotBytes;

  private final int initialProducerCount;

  FollowerReplica(
      RangeState state, StoredSegment stored, LeaderStream stream, int slot, Ticker ticker) {
    openSequence = stream.getLastOpenSequence();
    this.stored = stored;
    this.stream = stream;
    this.slot = slot;
    segmentId = stored.getSegmentId();
    openedAtSeconds = ticker.getSeconds();
    lastWriteTick = ticker.getTick();
    publishedCommitOffset = stored.getBaseOffset();
    startOffset = state.getStartOffset();
    route = Routes.createRoute(state);
    encodedState = state.toByteArray();
    snapshotBytes =
        2 * (state.getProducerState().size() + state.getTransactions().getSerializedSize());
    producers.setTransactions(ProducerSnapshots.restoreTransactions(state, openedAtSeconds));
    initialProducerCount = ProducerSnapshots.estimateProducerCount(state.getProducerState());
  }

  /** Counts a producer twice if it wrote both this segment and an earlier one. */
  int estimateProducerCount() {
    return initialProducerCount + producers.getProducerCount();
  }

  ProducerTable computeProducerState() {
    ProducerTable table = ProducerSnapshots.restoreTable(decodeState(), openedAtSeconds);
    table.addBatches(producers);
    TransactionTable transactions = producers.getTransactions();
    if (transactions != null) {
      // A copy, because a concurrent recovery may extend this replica.
      table.setTransactions(
          new TransactionTable(
              transactions.createSnapshot(stored.getEndOffset(), openedAtSeconds),
              openedAtSeconds));
    }
    return table;
  }

  /** Returns the state of the range when this segment opened. */
  RangeState decodeState() {
    try {
      return RangeState.parseFrom(encodedState);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("state of segmentId=" + segmentId + " is malformed", e);
    }
  }

  /** Stores the next batch, and returns its write sequence. */
  long appendBatch(BatchView batch, Ticker ticker) {
    if (batch.getBaseOffset() != stored.getEndOffset() || batch.getOffsetCount() < 1) {
      throw new MalformedDataException(
          "segmentId=%s: a batch with baseOffset=%d and offsetCount=%d cannot follow endOffset=%d"
              .formatted(
                  segmentId, batch.getBaseOffset(), batch.getOffsetCount(), stored.getEndOffset()));
    }
    lastWriteTick = ticker.getTick();
    producers.recordBatch(batch, ticker.getSeconds());
    if (batch.isControl()) {
      releaseEndedTransactions();
    }
    return stored.appendBatch(batch);
  }

  long getPublishedCommitOffset() {
    return publishedCommitOffset;
  }

  void applyCommitNotice(long commitOffset) {
    publishedCommitOffset = commitOffset;
    if (view != null) {
      view.advanceCommitOffset(commitOffset);
    }
  }

  /** Returns whether the leader can still write this replica, and shows signs of life. */
  boolean isFollowing() {
    return !fenced && stream.isReceiving();
  }

  boolean isSole() {
    return sole;
  }

  /** Returns whether another follower counts toward a commit, and so toward a fence. */
  boolean hasOtherFollower() {
    return !sole && route.getFollowerIdsCount() > 1;
  }

  int getOtherFollowerId() {
    return route.getFollowerIds(route.getFollowerIds(0) == stream.getLocalBrokerId() ? 1 : 0);
  }

  int getPreferredRecovererId() {
    if (sole) {
      return stream.getLocalBrokerId();
    }
    return route.getFollowerIds(segmentId.rangeId().getRecovererIndex(route.getFollowerIdsCount()));
  }

  /** The leader publishes its commit offset only while the replica has readers. */
  private void releaseEndedTransactions() {
    if (view == null) {
      producers.discardEndedTransactions();
    } else {
      var _ = view.getLastStableOffset();
    }
  }
}
