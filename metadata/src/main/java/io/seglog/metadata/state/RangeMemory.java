package io.seglog.metadata.state;

/**
 * The estimated heap of a shard's segments and producer state. It is derived from the ranges, so it
 * is in no snapshot.
 */
public final class RangeMemory {
  public static final int SEALED_SEGMENT_SIZE_BYTES = 48;
  private static final int ACTIVE_SEGMENT_SIZE_BYTES = 80;
  private static final int EMPTY_CHAIN_SIZE_BYTES = 96;

  private long segmentBytes;
  private long producerStateBytes;
  private int idleTransactionalRangeCount;

  RangeMemory() {}

  public long getSegmentBytes() {
    return segmentBytes;
  }

  public long getProducerStateBytes() {
    return producerStateBytes;
  }

  public long getTotalBytes() {
    return segmentBytes + producerStateBytes;
  }

  /**
   * Returns how many ranges are {@linkplain Range#isIdleWithOpenTransaction idle with an open
   * transaction}.
   */
  public int getIdleTransactionalRangeCount() {
    return idleTransactionalRangeCount;
  }

  /** Returns the part of {@link #getTotalBytes} that {@code range} accounts for. */
  public static long computeRangeBytes(Range range) {
    return computeSegmentBytes(range) + range.getProducerStateBytes();
  }

  void addRange(Range range) {
    idleTransactionalRangeCount += range.isIdleWithOpenTransaction() ? 1 : 0;
    segmentBytes += computeSegmentBytes(range);
    producerStateBytes += range.getProducerStateBytes();
  }

  void removeRange(Range range) {
    idleTransactionalRangeCount -= range.isIdleWithOpenTransaction() ? 1 : 0;
    segmentBytes -= computeSegmentBytes(range);
    producerStateBytes -= range.getProducerStateBytes();
  }

  /** Runs {@code change}, which may alter the segments and the producer state of {@code range}. */
  void updateRange(Range range, Runnable change) {
    removeRange(range);
    change.run();
    addRange(range);
  }

  private static long computeSegmentBytes(Range range) {
    return (long) range.getSealedSegmentCount() * SEALED_SEGMENT_SIZE_BYTES
        + (range.getChain() == null ? 0 : EMPTY_CHAIN_SIZE_BYTES)
        + range.getTransactions().estimateRetainedBytes()
        + (range.isIdle() ? 0 : ACTIVE_SEGMENT_SIZE_BYTES);
  }
}
