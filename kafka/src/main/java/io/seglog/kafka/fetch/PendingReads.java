package io.seglog.kafka.fetch;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The partitions of a session whose offsets or stored batches are still being read. Kafka reads
 * before it answers, so a Fetch that does not wait for new records still waits for these.
 */
final class PendingReads<K> {
  /** Bounds the delay that a partition of an unavailable shard causes, once. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SequencedMap<K, Long> startNanosByPartition = new LinkedHashMap<>();

  /** Has no effect if the partition's read is already pending. */
  void addPartition(K partition, long nowNanos) {
    startNanosByPartition.putIfAbsent(partition, nowNanos);
  }

  boolean isEmpty() {
    return startNanosByPartition.isEmpty();
  }

  boolean hasPartition(K partition) {
    return startNanosByPartition.containsKey(partition);
  }

  void removePartition(K partition) {
    startNanosByPartition.remove(partition);
  }

  /** Returns for how much longer a response should wait, or 0. */
  long getRemainingNanos(long nowNanos) {
    return startNanosByPartition.isEmpty()
        ? 0
        : Math.max(0, startNanosByPartition.lastEntry().getValue() + TIMEOUT_NANOS - nowNanos);
  }
}
