package io.seglog.kafka.produce;

/**
 * Recognizes a connection that spreads small batches over many partitions. Such a producer gains
 * nothing from its own batching, and takes milliseconds to scan its partitions, so it can wait for
 * a larger group commit.
 */
final class SparseProducerDetector {
  private static final int MIN_PARTITION_COUNT = 64;
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  /** A sender that awaits each record has one batch in every request, and must not be delayed. */
  private static final int MAX_SINGLE_BATCH_RUN_LENGTH = 8;

  private int singleBatchRunLength = MAX_SINGLE_BATCH_RUN_LENGTH;

  /** Records a request, and returns whether it may be delayed. */
  boolean recordRequest(int batchCount, int sizeBytes, long connectionPartitionCount) {
    singleBatchRunLength =
        batchCount > 1 ? 0 : Math.min(singleBatchRunLength + 1, MAX_SINGLE_BATCH_RUN_LENGTH);
    return connectionPartitionCount >= MIN_PARTITION_COUNT
        && sizeBytes <= MAX_REQUEST_BYTES
        && singleBatchRunLength < MAX_SINGLE_BATCH_RUN_LENGTH;
  }
}
