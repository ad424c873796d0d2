package io.seglog.replication.leader;

import io.seglog.metadata.state.Range;
import io.seglog.replication.producer.ProducerTable;
import java.util.concurrent.TimeUnit;

/** Discards the state of producers that have been idle for {@code expiryNanos}. */
record ProducerExpiry(long expiryNanos) {
  /**
   * If {@code atLimit} is set or the table is large, it also evicts those that are past the minimum
   * retention. The remaining producers fit in a seal.
   */
  void evictExpiredProducers(ProducerTable producers, boolean atLimit, int nowSeconds) {
    boolean isLarge = producers.getProducerCount() >= ProducerTable.SOFT_PRODUCER_LIMIT;
    producers.evictIdleProducers(nowSeconds - computeRetentionSeconds(atLimit || isLarge));
    producers.evictExcessProducers();
  }

  /** Returns for how long the state of an idle producer is kept. */
  int computeRetentionSeconds(boolean atLimit) {
    int maxSeconds = atLimit ? Range.MIN_PRODUCER_RETENTION_SECONDS : Integer.MAX_VALUE;
    return Math.clamp(TimeUnit.NANOSECONDS.toSeconds(expiryNanos), 1, maxSeconds);
  }
}
