package io.seglog.client.producer;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the results of records, releases their memory, and completes flushes. Callbacks run in
 * their own task, so they may call the producer.
 */
final class DeliveryTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryTracker.class);

  /** The common result of a chain of records: a range and an offset, or else a failure. */
  private record Completion(
      PendingRecord firstRecord,
      @Nullable RangeId rangeId,
      long baseOffset,
      @Nullable Failure failure) {}

  private static final class Flush {
    final long endSendIndex;
    final Runnable callback;
    long remainingRecordCount;

    Flush(long endSendIndex, long remainingRecordCount, Runnable callback) {
      this.endSendIndex = endSendIndex;
      this.remainingRecordCount = remainingRecordCount;
      this.callback = callback;
    }
  }

  private final Clock clock;
  private final long deliveryTimeoutNanos;
  private final BufferBudget budget;
  private final CoalescedTask callbackTask;
  private final ArrayDeque<Completion> completions = new ArrayDeque<>();
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();
  private long nextSendIndex;
  private long pendingRecordCount;
  private @Nullable PendingRecord newestRecord;
  private boolean failed;

  // The acknowledgements since the start of the current window of BacklogLimit.
  private long windowStartNanos;
  private long windowBytes;
  private long windowRecordCount;
  private long windowLatencySumNanos;

  DeliveryTracker(Environment environment, ProducerConfig config, BufferBudget budget) {
    this.budget = budget;
    clock = environment.clock();
    windowStartNanos = clock.getNanoTime();
    deliveryTimeoutNanos = config.deliveryTimeout().toNanos();
    callbackTask = new CoalescedTask(environment.eventLoop(), this::runCallbacks);
  }

  /** Reports the failure of a record that was refused before it was tracked. */
  static void reportRefusal(SendCallback callback, Failure failure) {
    try {
      callback.onFailed(failure);
    } catch (RuntimeException e) {
      logCallbackException(e);
    }
  }

  /** Starts tracking a record whose memory is reserved. */
  void trackRecord(PendingRecord record) {
    pendingRecordCount++;
    record.sendIndex = nextSendIndex++;
    record.deadlineNanos = clock.getNanoTime() + deliveryTimeoutNanos;
    record.older = newestRecord;
    if (newestRecord != null) {
      newestRecord.newer = record;
    }
    newestRecord = record;
  }

  /** Fails every record that has no result, inline, and ignores all later results. */
  void failPendingRecords(Failure failure) {
    failed = true;
    pendingRecordCount = 0;
    for (; newestRecord != null; newestRecord = newestRecord.older) {
      reportRefusal(newestRecord.callback, failure);
    }
  }

  long getNextSendIndex() {
    return nextSendIndex;
  }

  void acknowledgeRecords(PendingRecord firstRecord, RangeId rangeId, long baseOffset) {
    completions.add(new Completion(firstRecord, rangeId, baseOffset, null));
    callbackTask.requestRun();
  }

  void failRecords(PendingRecord firstRecord, Failure failure) {
    completions.add(new Completion(firstRecord, null, 0, failure));
    callbackTask.requestRun();
  }

  /** Runs {@code callback} after the callbacks of all records that are tracked now. */
  void addFlush(Runnable callback) {
    flushes.add(new Flush(nextSendIndex, pendingRecordCount, callback));
    callbackTask.requestRun();
  }

  boolean isFlushing() {
    return !flushes.isEmpty();
  }

  private void runCallbacks() {
    budget.releaseRecords(completions.stream().map(Completion::firstRecord).toList());
    long nowNanos = clock.getNanoTime();
    for (int count = completions.size(); count > 0; count--) {
      completeRecords(completions.remove(), nowNanos);
    }
    if (nowNanos - windowStartNanos >= BacklogLimit.WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    while (!flushes.isEmpty() && flushes.getFirst().remainingRecordCount == 0) {
      flushes.remove().callback.run();
    }
  }

  private void endWindow(long nowNanos) {
    budget.recordWindow(
        windowBytes / ((nowNanos - windowStartNanos) / BacklogLimit.WINDOW_NANOS),
        windowLatencySumNanos / Math.max(1, windowRecordCount));
    windowStartNanos = nowNanos;
    windowBytes = 0;
    windowRecordCount = 0;
    windowLatencySumNanos = 0;
  }

  private void completeRecords(Completion completion, long nowNanos) {
    if (failed) {
      return;
    }
    long offset = completion.baseOffset();
    for (PendingRecord record = completion.firstRecord(); record != null; record = record.next) {
      removeRecord(record);
      for (Flush flush : flushes) {
        flush.remainingRecordCount -= record.sendIndex < flush.endSendIndex ? 1 : 0;
      }
      try {
        if (completion.failure() == null) {
          windowBytes += record.encodedBytes + BufferBudget.RECORD_OVERHEAD_BYTES;
          windowRecordCount++;
          windowLatencySumNanos += nowNanos - (record.deadlineNanos - deliveryTimeoutNanos);
          record.callback.onAcknowledged(requireNonNull(completion.rangeId()), offset++);
        } else {
          record.callback.onFailed(completion.failure());
        }
      } catch (RuntimeException e) {
        logCallbackException(e);
      }
    }
  }

  private void removeRecord(PendingRecord record) {
    pendingRecordCount--;
    if (record.older != null) {
      record.older.newer = record.newer;
    }
    if (record.newer == null) {
      newestRecord = record.older;
    } else {
      record.newer.older = record.older;
    }
    // A promoted record would otherwise keep all later ones alive until an old collection.
    record.older = null;
    record.newer = null;
  }

  private static void logCallbackException(RuntimeException exception) {
    LOG.error("a SendCallback threw an exception", exception);
  }
}
