package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Repeats a forwarded request until the group has a coordinator again. After an error, KafkaJS and
 * sarama would leave their generation.
 */
record CoordinatorRetries<R>(
    GroupService groups, Consumer<Consumer<Result<R>>> attempt, Predicate<Result<R>> needsRetry) {
  /** Leaves a member with a session timeout of 10 s the time to find its coordinator by itself. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Covers the detection of a silent crash. */
  private static final long LONG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Returns whether the request has certainly not reached the group's coordinator. */
  static boolean isUndelivered(Result<?> result) {
    return result.hasErrorCode(ErrorCode.NOT_COORDINATOR)
        || result.hasErrorCode(ErrorCode.CONNECTION_REFUSED)
        || result.hasErrorCode(ErrorCode.UNREACHABLE);
  }

  /** Returns whether the coordinator has not answered the request. */
  static boolean isUnanswered(Result<?> result) {
    return isUndelivered(result)
        || (result.isFailure() && Failures.isOutcomeUnknown(result.getFailure()));
  }

  /** Sends a request of a member with {@code profile}. */
  void sendRequest(ClientProfile profile, Consumer<Result<R>> callback) {
    sendRequest(
        getNanoTime() + (profile.findsCoordinatorOnlyToJoin() ? LONG_TIMEOUT_NANOS : TIMEOUT_NANOS),
        callback);
  }

  /** Sends a request that no client would repeat. */
  void sendRequest(Consumer<Result<R>> callback) {
    sendRequest(getNanoTime() + LONG_TIMEOUT_NANOS, callback);
  }

  private void sendRequest(long deadlineNanos, Consumer<Result<R>> callback) {
    attempt.accept(result -> {
      if (needsRetry.test(result)
          && deadlineNanos - getNanoTime() > 0
          && !groups.getLocator().isolation().isIsolated()) {
        groups
            .getEventLoop()
            .schedule(RETRY_DELAY_NANOS, () -> sendRequest(deadlineNanos, callback));
      } else {
        callback.accept(result);
      }
    });
  }

  private long getNanoTime() {
    return groups.getLocalCoordinator().createCurrentSendTime().getNanos();
  }
}
