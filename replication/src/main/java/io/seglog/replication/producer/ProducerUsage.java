package io.seglog.replication.producer;

import io.seglog.runtime.config.HeapEstimates;

/**
 * The current totals of the producer tables that are {@linkplain ProducerTable#attachUsage
 * attached} to it, and of encoded snapshots. One data loop changes them.
 */
public final class ProducerUsage {
  private long producerCount;
  private long heapBytes;

  public long getProducerCount() {
    return producerCount;
  }

  /** Includes unused entries, and the copy of all tables that a checkpoint holds at once. */
  public long getHeapBytes() {
    return heapBytes + producerCount * HeapEstimates.ENCODED_PRODUCER_BYTES;
  }

  /** {@code sizeBytes} is negative for a released snapshot. */
  public void addSnapshotBytes(long sizeBytes) {
    heapBytes += sizeBytes;
  }

  void addUsage(long addedProducerCount, long addedHeapBytes) {
    producerCount += addedProducerCount;
    heapBytes += addedHeapBytes;
  }
}
