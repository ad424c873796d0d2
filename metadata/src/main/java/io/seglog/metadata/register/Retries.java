package io.seglog.metadata.register;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats an attempt until it succeeds, a retry is futile, or the timeout has passed. */
final class Retries<T> {
  private static final Backoff BACKOFF = Backoff.ofMillis(4, 250);

  private final Environment environment;
  private final Consumer<Consumer<Result<T>>> attempt;
  private final Consumer<Result<T>> callback;
  private Cancellable timeoutTimer = Cancellable.NONE;
  private @Nullable Failure lastFailure;
  private int retryCount;
  private boolean isDone;

  private Retries(
      Environment environment,
      Consumer<Consumer<Result<T>>> attempt,
      Consumer<Result<T>> callback) {
    this.environment = environment;
    this.attempt = attempt;
    this.callback = callback;
  }

  /** {@code callback} runs exactly once, never inline. */
  static <T> void runAttempts(
      Environment environment,
      long timeoutNanos,
      Consumer<Consumer<Result<T>>> attempt,
      Consumer<Result<T>> callback) {
    var retries = new Retries<>(environment, attempt, callback);
    retries.timeoutTimer =
        environment
            .eventLoop()
            .schedule(
                timeoutNanos,
                () ->
                    retries.completeAttempts(Result.ofFailure(createTimeout(retries.lastFailure))));
    environment.eventLoop().execute(retries::runAttempt);
  }

  static boolean isRetryable(Failure failure) {
    return failure.getCode() == QuorumCall.PREEMPTED || Failures.isRetryable(failure);
  }

  static void scheduleRetry(Environment environment, int retryCount, Runnable task) {
    environment
        .eventLoop()
        .schedule(BACKOFF.computeDelayNanos(retryCount, environment.random()), task);
  }

  static Failure createTimeout(@Nullable Failure lastFailure) {
    return Failures.create(
        ErrorCode.TIMEOUT,
        "the register operation did not complete in time"
            + (lastFailure == null ? "" : "; last failure: " + lastFailure.getMessage()));
  }

  private void runAttempt() {
    if (isDone) {
      return;
    }
    attempt.accept(result -> {
      if (result.isSuccess() || !isRetryable(result.getFailure())) {
        completeAttempts(result);
      } else {
        lastFailure = result.getFailure();
        scheduleRetry(environment, retryCount++, this::runAttempt);
      }
    });
  }

  private void completeAttempts(Result<T> result) {
    if (!isDone) {
      isDone = true;
      timeoutTimer.cancel();
      callback.accept(result);
    }
  }
}
