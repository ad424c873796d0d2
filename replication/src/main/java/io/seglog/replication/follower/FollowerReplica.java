package io.seglog.replication.follower;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.storage.StoredSegment;

/** The in-memory state of an active segment that this incarnation follows. */
final class FollowerReplica {
  final SegmentId segmentId;
  final SegmentInfo info;
  final StoredSegment stored;
  final LeaderStream stream;
  final int slot;
  final int openedAtSeconds;

  /** Covers only this segment. It saves recovery a scan. */
  final ProducerTable producers = new ProducerTable();

  long publishedCommitOffset;

  /** Set once no further batch is accepted from the leader. */
  boolean fenced;

  FollowerReplica(
      SegmentInfo info, StoredSegment stored, LeaderStream stream, int slot, int nowSeconds) {
    this.info = info;
    this.stored = stored;
    this.stream = stream;
    this.slot = slot;
    segmentId = stored.getSegmentId();
    openedAtSeconds = nowSeconds;
    publishedCommitOffset = info.getBaseOffset();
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
  BrokerIdentity getPreferredRecoverer() {
    RangeId rangeId = segmentId.rangeId();
    long hash = Hashes.mixBits(rangeId.topicHigh() + rangeId.index());
    return info.getReplicas(1 + Math.floorMod(hash, info.getReplicasCount() - 1));
  }
}
