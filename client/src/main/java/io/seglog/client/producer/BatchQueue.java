package io.seglog.client.producer;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one range, oldest first. They link to each other, and the writer inherits the ends
 * of the list, because a collection would cost each record two more cache misses at every step.
 */
abstract class BatchQueue extends ExpiryMonitor.RecordQueue {
  private @Nullable PendingBatch firstBatch;
  private @Nullable PendingBatch lastBatch;
  private int batchCount;

  BatchQueue(String topicName) {
    super(topicName);
  }

  @Override
  final boolean isEmpty() {
    return batchCount == 0;
  }

  @Override
  final long getFirstDeadlineNanos() {
    return getFirstBatch().getDeadlineNanos();
  }

  final int getBatchCount() {
    return batchCount;
  }

  final PendingBatch getFirstBatch() {
    return requireNonNull(firstBatch);
  }

  final PendingBatch getLastBatch() {
    return requireNonNull(lastBatch);
  }

  final void addBatch(PendingBatch batch) {
    if (lastBatch == null) {
      firstBatch = batch;
    } else {
      lastBatch.next = batch;
    }
    lastBatch = batch;
    batchCount++;
  }

  final void addFirstBatch(PendingBatch batch) {
    batch.next = firstBatch;
    firstBatch = batch;
    if (batchCount++ == 0) {
      lastBatch = batch;
    }
  }

  final PendingBatch removeFirstBatch() {
    PendingBatch batch = getFirstBatch();
    firstBatch = batch.next;
    batch.next = null;
    if (--batchCount == 0) {
      lastBatch = null;
    }
    return batch;
  }

  final Stream<PendingBatch> streamBatches() {
    return Stream.iterate(firstBatch, Objects::nonNull, batch -> batch.next);
  }
}
