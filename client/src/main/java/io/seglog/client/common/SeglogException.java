package io.seglog.client.common;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;

/** The failure of an operation, after the client's own retries. */
public class SeglogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  public SeglogException(Failure failure) {
    super(Failures.formatFailure(failure));
    this.failure = failure;
  }

  /** Restores the thread's interrupt status, and returns the exception for an interrupted wait. */
  public static SeglogException fromInterruption(InterruptedException cause) {
    Thread.currentThread().interrupt();
    var exception =
        new SeglogException(
            Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the waiting thread was interrupted"));
    exception.initCause(cause);
    return exception;
  }

  public Failure getFailure() {
    return failure;
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  /** Returns whether the same operation may succeed later. */
  public boolean isRetryable() {
    return Failures.isRetryable(failure);
  }

  /**
   * Returns whether the operation may have taken effect. If so, sending a record again can store it
   * twice. If not, the operation has had no effect and will have none.
   */
  public boolean isOutcomeUnknown() {
    return Failures.isOutcomeUnknown(failure);
  }
}
