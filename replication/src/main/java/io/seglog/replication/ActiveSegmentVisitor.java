package io.seglog.replication;

import io.seglog.protocol.SegmentId;

/** Receives the segments that a data loop has opened as their leader. */
@FunctionalInterface
public interface ActiveSegmentVisitor {
  /** {@code sealing} is set once the seal is proposed, so the shard may already have applied it. */
  void visitSegment(String topicName, SegmentId segmentId, long sizeBytes, boolean sealing);
}
