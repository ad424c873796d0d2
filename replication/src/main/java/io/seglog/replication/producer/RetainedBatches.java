package io.seglog.replication.producer;

/**
 * What a range remembers of the batches of one producer's current epoch.
 *
 * @param baseOffsets the base offsets of the last batches, oldest first; not empty
 * @param idleSeconds the time since the last of them was stored
 * @param maxTimestamp no record of the epoch has a greater timestamp from its producer
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record RetainedBatches(long[] baseOffsets, int idleSeconds, long maxTimestamp) {
  static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  public long getNewestOffset() {
    return baseOffsets[baseOffsets.length - 1];
  }

  public boolean hasMaxTimestamp() {
    return maxTimestamp != UNKNOWN_TIMESTAMP;
  }
}
