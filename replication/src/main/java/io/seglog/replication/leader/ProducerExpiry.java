package io.seglog.replication.leader;

import io.seglog.metadata.state.Range;
import io.seglog.replication.producer.ProducerTable;
import java.util.concurrent.TimeUnit;

/** Discards the state of producers that have been idle for {@code expiryNanos}. */
record ProducerExpiry(long expiryNanos) {
  /** If {@code atLimit} is set, it also evicts those that are past the minimum retention. */
  void evictExpiredProducers(ProducerTable producers, boolean atLimit, int nowSeconds) {
    int maxSeconds = atLimit ? Range.MIN_PRODUCER_RETENTION_SECONDS : Integer.MAX_VALUE;
    producers.evictIdleProducers(
        nowSeconds - Math.clamp(TimeUnit.NANOSECONDS.toSeconds(expiryNanos), 1, maxSeconds));
  }
}
