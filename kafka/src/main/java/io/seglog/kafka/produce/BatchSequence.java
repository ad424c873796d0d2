package io.seglog.kafka.produce;

import io.seglog.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/** The position of a batch among those of an idempotent producer in one partition. */
record BatchSequence(long producerId, short epoch, int baseSequence, int recordCount) {
  /** Returns null if the producer of {@code batch} is not idempotent. */
  static @Nullable BatchSequence readSequence(BatchView batch) {
    return batch.getProducerId() == BatchView.NO_PRODUCER_ID
        ? null
        : new BatchSequence(
            batch.getProducerId(),
            batch.getProducerEpoch(),
            batch.getBaseSequence(),
            batch.getRecordCount());
  }

  boolean isSuccessorOf(@Nullable BatchSequence previous) {
    return previous != null
        && hasSameEpoch(previous)
        && baseSequence == ((previous.baseSequence + previous.recordCount) & Integer.MAX_VALUE);
  }

  /** Sequences wrap, so the half of them that precede {@code other} count as earlier. */
  boolean isAtOrBefore(@Nullable BatchSequence other) {
    return other != null
        && hasSameEpoch(other)
        && ((other.baseSequence - baseSequence) & Integer.MAX_VALUE) <= Integer.MAX_VALUE / 2;
  }

  private boolean hasSameEpoch(BatchSequence other) {
    return producerId == other.producerId && epoch == other.epoch;
  }
}
