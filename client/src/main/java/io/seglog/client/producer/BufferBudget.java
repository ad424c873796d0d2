package io.seglog.client.producer;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Clock;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a producer's memory among topics, so that unavailable topics cannot block the others.
 * Thread-safe.
 *
 * <p>A topic may hold no more than remains free. In addition, a topic whose records have stalled
 * gets nothing once half of the budget is in use, however many such topics there are.
 */
final class BufferBudget {
  /** Estimate of the objects that track a record and, if it is alone in one, its batch. */
  static final int RECORD_OVERHEAD_BYTES = 192;

  private static final int RETRY_DELAY_MILLIS = 10;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Releases(String[] topics, long[] sizesBytes) {}

  private final long capacityBytes;
  private final Map<String, Long> usedBytesByTopic = new HashMap<>();

  /**
   * The next reservation applies these to {@code usedBytesByTopic}. If the event loop did, the
   * map's entries would move between two CPU caches for every record.
   */
  private final ArrayDeque<Releases> unappliedReleases = new ArrayDeque<>();

  private Set<String> stalledTopics = Set.of();
  private Set<String> unavailableTopics = Set.of();
  private long usedBytes;
  private final BacklogLimit backlogLimit = new BacklogLimit();
  private int waitingThreadCount;

  BufferBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Reserves memory for one record. Returns null, or why the record is refused. */
  synchronized @Nullable Failure tryReserve(String topic, long encodedBytes) {
    long maxBytes =
        Math.min(
            capacityBytes - RECORD_OVERHEAD_BYTES,
            BatchView.MAX_SIZE_BYTES - BatchView.HEADER_SIZE_BYTES);
    if (encodedBytes > maxBytes) {
      return Failures.create(
          ErrorCode.BATCH_TOO_LARGE,
          "record sizeBytes=%d exceeds %d, the most that fits a batch and bufferBytes=%d"
              .formatted(encodedBytes, maxBytes, capacityBytes));
    }
    applyReleases();
    long sizeBytes = encodedBytes + RECORD_OVERHEAD_BYTES;
    long topicBytes = usedBytesByTopic.getOrDefault(topic, 0L);
    if (topicBytes + sizeBytes > capacityBytes - usedBytes
        || (usedBytes > capacityBytes / 2 && stalledTopics.contains(topic))) {
      return Failures.createOverloaded(
          "the topic has used its share of the producer's bufferBytes=" + capacityBytes,
          RETRY_DELAY_MILLIS);
    }
    usedBytes += sizeBytes;
    usedBytesByTopic.put(topic, topicBytes + sizeBytes);
    return null;
  }

  /**
   * Like {@link #tryReserve}, but waits up to {@code timeoutNanos} unless the topic is unavailable.
   */
  synchronized @Nullable Failure awaitReservation(
      String topic, long encodedBytes, long timeoutNanos, Clock clock) {
    long remainingNanos = timeoutNanos - awaitShorterBacklog(timeoutNanos, clock);
    Failure failure = tryReserve(topic, encodedBytes);
    while (failure != null
        && Failures.isRetryable(failure)
        && remainingNanos > 0
        && !unavailableTopics.contains(topic)) {
      long startNanos = clock.getNanoTime();
      if (!awaitChange(remainingNanos)) {
        return failure;
      }
      remainingNanos -= clock.getNanoTime() - startNanos;
      failure = tryReserve(topic, encodedBytes);
    }
    return failure;
  }

  /**
   * Releases the reservations of {@code firstRecords} and of the other records of their batches.
   */
  void releaseRecords(List<PendingRecord> firstRecords) {
    if (firstRecords.isEmpty()) {
      return;
    }
    var releases = new Releases(new String[firstRecords.size()], new long[firstRecords.size()]);
    for (int index = 0; index < firstRecords.size(); index++) {
      releases.topics[index] = firstRecords.get(index).topic;
      for (PendingRecord record = firstRecords.get(index); record != null; record = record.next) {
        releases.sizesBytes[index] += record.encodedBytes + RECORD_OVERHEAD_BYTES;
      }
    }
    synchronized (this) {
      unappliedReleases.add(releases);
      notifyWaitingThreads();
    }
  }

  synchronized void setTopicStates(Set<String> stalledTopics, Set<String> unavailableTopics) {
    this.stalledTopics = stalledTopics;
    this.unavailableTopics = unavailableTopics;
    notifyWaitingThreads();
  }

  /** See {@link BacklogLimit#recordWindow}. */
  synchronized void recordWindow(long acknowledgedBytes, long meanLatencyNanos) {
    backlogLimit.recordWindow(acknowledgedBytes, meanLatencyNanos);
  }

  /** Returns the time waited. The backlog limit only delays a record, and never refuses one. */
  private long awaitShorterBacklog(long timeoutNanos, Clock clock) {
    if (!backlogLimit.isExceeded(usedBytes)) {
      return 0;
    }
    long startNanos = clock.getNanoTime();
    long waitedNanos = 0;
    long lastReleaseNanos = 0;
    applyReleases();
    while (backlogLimit.isExceeded(usedBytes) && waitedNanos < timeoutNanos) {
      long stallNanos = waitedNanos - lastReleaseNanos;
      long previousBytes = usedBytes;
      if (stallNanos >= BacklogLimit.WINDOW_NANOS) {
        // Nothing is acknowledged, and the buffer exists for such an outage.
        backlogLimit.recordWindow(0, 0);
      } else if (!awaitChange(
          Math.min(timeoutNanos - waitedNanos, BacklogLimit.WINDOW_NANOS - stallNanos))) {
        break;
      }
      applyReleases();
      waitedNanos = clock.getNanoTime() - startNanos;
      lastReleaseNanos = usedBytes == previousBytes ? lastReleaseNanos : waitedNanos;
    }
    return waitedNanos;
  }

  /** Returns false if the thread is interrupted. */
  private boolean awaitChange(long timeoutNanos) {
    waitingThreadCount++;
    try {
      TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      waitingThreadCount--;
    }
  }

  private void applyReleases() {
    while (!unappliedReleases.isEmpty()) {
      Releases releases = unappliedReleases.remove();
      for (int index = 0; index < releases.topics.length; index++) {
        long sizeBytes = releases.sizesBytes[index];
        usedBytes -= sizeBytes;
        usedBytesByTopic.computeIfPresent(
            releases.topics[index],
            (_, topicBytes) -> topicBytes == sizeBytes ? null : topicBytes - sizeBytes);
      }
    }
  }

  private synchronized void notifyWaitingThreads() {
    if (waitingThreadCount > 0) {
      notifyAll();
    }
  }
}
