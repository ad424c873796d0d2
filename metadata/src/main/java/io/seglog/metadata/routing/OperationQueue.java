package io.seglog.metadata.routing;

import io.seglog.metadata.operation.OperationClass;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This broker's operations of one priority class on one shard, and their requests in flight. */
final class OperationQueue {
  /** The target id of a request that goes through the relay. */
  static final int RELAY_ID = Integer.MIN_VALUE;

  private static final int MAX_REQUESTS_IN_FLIGHT = 4;
  private static final int MAX_URGENT_REQUESTS_IN_FLIGHT = 16;
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  /**
   * After a large failure, each of thousands of brokers has a few range operations for each shard.
   * Sending them one by one would exhaust the shard's leader with the cost per request.
   */
  private static final int MIN_PIPELINED_RANGE_OPERATION_COUNT = 8;

  /** Urgent operations wait for further ones for this fraction of the oldest request's age. */
  private static final int URGENT_WAIT_DIVISOR = 4;

  private static final long MIN_URGENT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A shard that has answered nothing for this long is unavailable, and not only slow. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  static final class Request {
    final int targetId;
    final long startNanos;
    final List<PendingOperation> operations = new ArrayList<>();

    private Request(int targetId, long startNanos) {
      this.targetId = targetId;
      this.startNanos = startNanos;
    }
  }

  final SequencedSet<PendingOperation> unsent = new LinkedHashSet<>();
  final List<Request> requests = new ArrayList<>();

  /** Also counts the operations that are in flight or wait for a retry. */
  long sizeBytes;

  /** Fewer operations than this wait until no request is in flight. */
  private final int minPipelinedCount;

  /** Whether appends wait for the operations of this class. */
  private final boolean isUrgent;

  /** Null for the classes whose operations wait for more than the shard's queue. */
  private final @Nullable SendWindow window;

  private long answerNanos;
  private long pauseEndNanos;

  /** Whether the last request has left no operation behind. */
  private boolean isDrained;

  OperationQueue(OperationClass operationClass, long nowNanos) {
    boolean isRangeClass =
        operationClass == OperationClass.SEAL
            || operationClass == OperationClass.RANGE_READ
            || operationClass.isDeferrable();
    minPipelinedCount = isRangeClass ? MIN_PIPELINED_RANGE_OPERATION_COUNT : 1;
    window =
        isRangeClass || operationClass == OperationClass.LOOKUP
            ? new SendWindow(operationClass.isDeferrable())
            : null;
    isUrgent = window != null && !operationClass.isDeferrable();
    pauseEndNanos = nowNanos;
    answerNanos = nowNanos - MAX_SILENCE_NANOS;
  }

  boolean isUrgent() {
    return isUrgent;
  }

  boolean hasRecentAnswer(long nowNanos) {
    return nowNanos - answerNanos < MAX_SILENCE_NANOS;
  }

  /** Returns the next request to {@code targetId}, or null if none may start. */
  @Nullable Request startRequest(int targetId, int senderCount, long nowNanos) {
    if (!isRequestDue(nowNanos)) {
      return null;
    }
    SendWindow usedWindow = findWindow(targetId);
    if (usedWindow != null && requests.isEmpty() && !hasRecentAnswer(nowNanos)) {
      usedWindow.reset(senderCount);
    } else if (usedWindow != null && isUrgent && isDrained) {
      usedWindow.restoreInitialSize(senderCount);
    }
    isDrained = false;
    int maxCount = usedWindow == null ? Integer.MAX_VALUE : usedWindow.getFreeCount();
    if (maxCount == 0) {
      return null;
    }
    var request = new Request(targetId, nowNanos);
    int requestBytes = 0;
    while (!unsent.isEmpty()
        && requestBytes < MAX_REQUEST_BYTES
        && request.operations.size() < maxCount) {
      PendingOperation pending = unsent.removeFirst();
      pending.isInFlight = true;
      request.operations.add(pending);
      requestBytes += pending.sizeBytes;
    }
    if (usedWindow != null) {
      usedWindow.startRequest(request.operations.size());
    }
    requests.add(request);
    return request;
  }

  /** Returns false if {@code request} has already ended. */
  boolean endRequest(Request request, boolean isAnswered, long nowNanos) {
    if (!requests.remove(request)) {
      return false;
    }
    if (isAnswered && nowNanos - answerNanos > 0) {
      answerNanos = nowNanos;
    }
    SendWindow usedWindow = findWindow(request.targetId);
    if (usedWindow != null) {
      usedWindow.endRequest(request.operations.size(), isAnswered, nowNanos - request.startNanos);
      if (isAnswered && unsent.size() >= MIN_PIPELINED_RANGE_OPERATION_COUNT) {
        pauseEndNanos = nowNanos + usedWindow.computePauseNanos(nowNanos - request.startNanos);
        // The pause is no silence of the shard.
        answerNanos = pauseEndNanos;
      }
    }
    isDrained = requests.isEmpty() && unsent.isEmpty();
    return true;
  }

  /**
   * An urgent operation that waited for the requests in flight would take two round trips instead
   * of one, at the origin and again at the relay. Its wait grows with their age, so a slow shard
   * gets about as many requests per round trip as a fast one.
   */
  boolean isRequestDue(long nowNanos) {
    if (unsent.isEmpty() || nowNanos - pauseEndNanos < 0) {
      return false;
    }
    if (requests.isEmpty()
        || (requests.size() < MAX_REQUESTS_IN_FLIGHT && unsent.size() >= minPipelinedCount)) {
      return true;
    }
    long waitNanos =
        Math.max(
            MIN_URGENT_WAIT_NANOS,
            (nowNanos - requests.getFirst().startNanos) / URGENT_WAIT_DIVISOR);
    return isUrgent
        && requests.size() < MAX_URGENT_REQUESTS_IN_FLIGHT
        && nowNanos - requests.getLast().startNanos >= waitNanos;
  }

  /** A relay has its own window, and holds the backlog of its group. */
  private @Nullable SendWindow findWindow(int targetId) {
    return targetId == RELAY_ID ? null : window;
  }
}
