package io.seglog.kafka.produce;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;

/** The position at which a leader wrote a batch before it gave up the segment. */
record UncommittedBatch(int epoch, long baseOffset) {
  enum Outcome {
    STORED,
    NOT_STORED,
    /** A later page may tell. */
    PENDING,
    /** A trim, a compaction or an unclean seal has removed the evidence. */
    UNKNOWN
  }

  /** {@code page} lists the range's segments from an offset at or below {@code baseOffset}. */
  Outcome findOutcome(SegmentPage page) {
    if (page.getRoute().getEpoch() < epoch) {
      return Outcome.PENDING;
    }
    if (page.getStartOffset() > baseOffset) {
      return Outcome.UNKNOWN;
    }
    for (SegmentInfo segment : page.getSegmentsList()) {
      if (segment.hasFirstEpoch() || segment.getUnclean()) {
        return Outcome.UNKNOWN;
      }
      if (segment.getEpoch() > epoch) {
        return Outcome.NOT_STORED;
      }
      if (segment.getEpoch() == epoch) {
        if (!segment.hasEndOffset()) {
          return Outcome.PENDING;
        }
        return segment.getEndOffset() > baseOffset ? Outcome.STORED : Outcome.NOT_STORED;
      }
    }
    return page.getHasMore() ? Outcome.PENDING : Outcome.NOT_STORED;
  }
}
