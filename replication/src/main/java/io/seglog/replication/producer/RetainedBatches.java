package io.seglog.replication.producer;

/**
 * What a range remembers of the batches of one producer's current epoch.
 *
 * @param baseOffsets the base offsets of the last batches, oldest first
 * @param idleSeconds the time since the last of them was stored
 * @param maxTimestamp no record of the epoch has a greater timestamp from its producer
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record RetainedBatches(long[] baseOffsets, int idleSeconds, long maxTimestamp) {
  public static final long NO_OFFSET = -1;
  static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  /** Returns {@link #NO_OFFSET} if there is no batch. */
  public long getNewestOffset() {
    return baseOffsets.length == 0 ? NO_OFFSET : baseOffsets[baseOffsets.length - 1];
  }

  public boolean hasMaxTimestamp() {
    return maxTimestamp != UNKNOWN_TIMESTAMP;
  }
}
