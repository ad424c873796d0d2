package io.seglog.replication.producer;

import io.seglog.runtime.config.HeapEstimates;
import org.jspecify.annotations.Nullable;

/**
 * The current totals of the producer tables that are {@linkplain ProducerTable#attachUsage
 * attached} to it, and of encoded snapshots. One data loop changes them.
 */
public final class ProducerUsage {
  private final @Nullable ProducerUsage parent;
  private long producerCount;
  private long heapBytes;

  public ProducerUsage() {
    this(null);
  }

  /** Creates totals whose tables also count toward {@code parent}. */
  public ProducerUsage(@Nullable ProducerUsage parent) {
    this.parent = parent;
  }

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
    if (parent != null) {
      parent.addUsage(addedProducerCount, addedHeapBytes);
    }
  }
}
