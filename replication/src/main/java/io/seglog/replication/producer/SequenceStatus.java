package io.seglog.replication.producer;

/** How a batch relates to the earlier batches of its producer in one range. */
public enum SequenceStatus {
  /** The next batch of a known producer, or a batch with no producer id. */
  NEXT,
  /** The first batch of a producer that has no entry. */
  NEW_PRODUCER,
  /** The first batch of a higher epoch, after retained batches of a lower one. */
  NEW_EPOCH,
  /** A retry of a retained batch. */
  RETRY,
  /** A retry of a committed batch whose offset is no longer retained. */
  OLD_RETRY,
  /** The next batch, but retaining it would evict a batch that is not committed. */
  WINDOW_FULL,
  OUT_OF_ORDER,
  /** A nonzero sequence from a producer whose entry may have expired. */
  UNKNOWN_PRODUCER,
  STALE_EPOCH
}
