package io.seglog.client.producer;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Applies the delivery timeout, with one timer that visits only queues that hold records. */
final class ExpiryMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A topic counts as stalled once a record has waited this long after its linger. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Checks without progress after which a topic is unavailable. A failover takes far fewer. */
  private static final int UNAVAILABLE_CHECK_COUNT = 50;

  /** Records of one topic, in the order of their deadlines. */
  abstract static class RecordQueue {
    final String topicName;
    private boolean monitored;
    private int checksWithoutProgress;

    /** The first deadline after the previous check; null if that left the queue empty. */
    private @Nullable Long checkedDeadlineNanos;

    RecordQueue(String topicName) {
      this.topicName = topicName;
    }

    abstract boolean isEmpty();

    abstract long getFirstDeadlineNanos();

    abstract void expireFirst();

    /** Returns whether the records wait for the next send round, and not for a broker. */
    boolean isLingering() {
      return false;
    }
  }

  private final Environment environment;
  private final ProducerConfig config;
  private final BufferBudget budget;
  private final IntSupplier topicCount;
  private final LongAdder expiryCount;
  private final ArrayDeque<RecordQueue> queues = new ArrayDeque<>();
  private boolean checkScheduled;

  ExpiryMonitor(
      Environment environment, ProducerConfig config, BufferBudget budget, IntSupplier topicCount) {
    this.topicCount = topicCount;
    this.environment = environment;
    this.config = config;
    this.budget = budget;
    expiryCount =
        environment
            .metrics()
            .registerCounter(
                "client_delivery_timeouts",
                "Batches and unrouted records that reached the delivery timeout.");
  }

  /** Checks {@code queue} periodically until it is empty. */
  void monitorQueue(RecordQueue queue) {
    if (!queue.monitored) {
      queue.monitored = true;
      queues.add(queue);
    }
    if (!checkScheduled) {
      checkScheduled = true;
      environment.eventLoop().schedule(INTERVAL_NANOS, this::checkQueues);
    }
  }

  /** Returns the failure of expired records, whose code says whether they may be stored. */
  Failure createExpiryFailure(boolean possiblyStored, @Nullable Failure lastFailure) {
    return Failures.create(
        possiblyStored ? ErrorCode.TIMEOUT : ErrorCode.RANGE_UNAVAILABLE,
        "the record was not %s within deliveryTimeout=%d ms%s"
            .formatted(
                possiblyStored ? "acknowledged" : "accepted by any broker",
                config.deliveryTimeout().toMillis(),
                lastFailure == null
                    ? ""
                    : "; last failure: " + Failures.formatFailure(lastFailure)));
  }

  private void checkQueues() {
    checkScheduled = false;
    long nowNanos = environment.clock().getNanoTime();
    long stalledDeadlineNanos =
        nowNanos + config.deliveryTimeout().minus(config.linger()).toNanos() - STALL_NANOS;
    Set<String> stalledTopics = new HashSet<>();
    Set<String> unavailableTopics = new HashSet<>();
    for (int count = queues.size(); count > 0; count--) {
      RecordQueue queue = queues.remove();
      expireRecords(queue, nowNanos);
      if (queue.checksWithoutProgress >= UNAVAILABLE_CHECK_COUNT) {
        unavailableTopics.add(queue.topicName);
      }
      queue.monitored = false;
      if (!queue.isEmpty()) {
        monitorQueue(queue);
        if (queue.getFirstDeadlineNanos() - stalledDeadlineNanos <= 0) {
          stalledTopics.add(queue.topicName);
        }
      }
    }
    // If every topic is unavailable, a blocked sender delays no other topic.
    budget.setTopicStates(
        stalledTopics,
        unavailableTopics.size() < topicCount.getAsInt() ? unavailableTopics : Set.of());
  }

  /** Also counts the checks in which only an expiry removed records from {@code queue}. */
  private void expireRecords(RecordQueue queue, long nowNanos) {
    boolean progressed =
        queue.isEmpty()
            || (queue.checkedDeadlineNanos != null
                && queue.checkedDeadlineNanos != queue.getFirstDeadlineNanos());
    if (progressed) {
      queue.checksWithoutProgress = 0;
    } else if (!queue.isLingering()) {
      queue.checksWithoutProgress++;
    }
    while (!queue.isEmpty() && queue.getFirstDeadlineNanos() - nowNanos <= 0) {
      expiryCount.increment();
      queue.expireFirst();
    }
    queue.checkedDeadlineNanos = queue.isEmpty() ? null : queue.getFirstDeadlineNanos();
  }
}
