package io.seglog.replication.follower;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Route;
import io.seglog.replication.peer.Routes;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.storage.StoredSegment;

/** The in-memory state of an active segment that this incarnation follows. */
final class FollowerReplica {
  final SegmentId segmentId;
  final Route route;
  final StoredSegment stored;
  final LeaderStream stream;
  final int slot;
  final int openedAtSeconds;

  /** Covers only this segment. It saves recovery a scan. */
  final ProducerTable producers = new ProducerTable();

  long publishedCommitOffset;

  /** Set once no further batch is accepted from the leader. */
  boolean fenced;

  /** Set if the leader's process is gone, or both followers have lost contact with it. */
  boolean failureConfirmed;

  /** Encoded, because only a recovery reads it, and the parsed form is several times larger. */
  private final byte[] encodedState;

  FollowerReplica(
      RangeState state, StoredSegment stored, LeaderStream stream, int slot, int nowSeconds) {
    this.stored = stored;
    this.stream = stream;
    this.slot = slot;
    segmentId = stored.getSegmentId();
    openedAtSeconds = nowSeconds;
    publishedCommitOffset = stored.getBaseOffset();
    route = Routes.createRoute(state);
    encodedState = state.toByteArray();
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
  long appendBatch(BatchView batch, int nowSeconds) {
    if (batch.getBaseOffset() != stored.getEndOffset()) {
      throw new MalformedDataException(
          "segmentId=%s: batch has baseOffset=%d; expected %d"
              .formatted(segmentId, batch.getBaseOffset(), stored.getEndOffset()));
    }
    int previousCount = producers.getProducerCount();
    producers.recordBatch(batch, nowSeconds);
    int producerCount = producers.getProducerCount();
    // The leader admits more producers than its limit only by evicting idle ones, so do the same.
    if (producerCount > previousCount
        && producerCount % ProducerSnapshots.MAX_PRODUCER_COUNT == 0) {
      producers.evictIdleProducers(nowSeconds - ProducerSnapshots.MIN_RETENTION_SECONDS);
    }
    return stored.appendBatch(batch);
  }

  /** Returns whether the leader can still write this replica, and shows signs of life. */
  boolean isFollowing() {
    return !fenced && stream.isReceiving();
  }

  /** Returns the follower that recovers first, so that the followers split a leader's segments. */
  int getPreferredRecovererId() {
    RangeId rangeId = segmentId.rangeId();
    long hash = Hashes.mixBits(rangeId.topicHigh() + rangeId.index());
    return route.getFollowerIds(Math.floorMod(hash, route.getFollowerIdsCount()));
  }
}
