package io.seglog.metadata.routing;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.Cancellable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation whose callback has not run, and what its attempts have shown. */
final class PendingOperation {
  final Operation operation;
  final int sizeBytes;
  final long deadlineNanos;

  /** If so, its origin retries a failed outcome, which then delays no other operation. */
  final boolean isRelayed;

  final Consumer<Result<OperationResult>> callback;
  Cancellable timeoutTimer = Cancellable.NONE;
  Cancellable retryTimer = Cancellable.NONE;
  int retryCount;
  boolean isInFlight;
  boolean isDone;

  private @Nullable Failure lastFailure;
  private boolean hadUnknownOutcome;

  PendingOperation(
      Operation operation,
      boolean isRelayed,
      long deadlineNanos,
      Consumer<Result<OperationResult>> callback) {
    this.deadlineNanos = deadlineNanos;
    this.operation = operation;
    this.isRelayed = isRelayed;
    this.callback = callback;
    sizeBytes = Operations.estimateQueuedBytes(operation);
  }

  void recordFailure(Failure failure) {
    isInFlight = false;
    lastFailure = failure;
    hadUnknownOutcome |= Failures.isOutcomeUnknown(failure);
  }

  Failure createTimeoutFailure(int shardId) {
    String cause =
        lastFailure == null ? "" : "; last failure: " + Failures.formatFailure(lastFailure);
    return Failures.create(
        mayHaveTakenEffect() ? ErrorCode.TIMEOUT : ErrorCode.SHARD_UNAVAILABLE,
        "metadata shard %d did not complete the operation in time%s".formatted(shardId, cause));
  }

  /** A retryable refusal of the last attempt says nothing about the earlier ones. */
  Failure createFinalFailure(Failure failure) {
    return Failures.isRetryable(failure) && mayHaveTakenEffect()
        ? Failures.create(ErrorCode.OUTCOME_UNKNOWN, Failures.formatFailure(failure))
        : failure;
  }

  private boolean mayHaveTakenEffect() {
    return (isInFlight || hadUnknownOutcome)
        && OperationClass.classifyOperation(operation).isWrite();
  }
}
