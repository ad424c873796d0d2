package io.seglog.protocol;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The value or the expected failure of an operation. */
public final class Result<T> {
  /** The success of an operation that has no value. */
  public static final Result<Empty> DONE = ofValue(Empty.getDefaultInstance());

  private final @Nullable T value;
  private final @Nullable Failure failure;

  private Result(@Nullable T value, @Nullable Failure failure) {
    this.value = value;
    this.failure = failure;
  }

  public static <T> Result<T> ofValue(T value) {
    return new Result<>(value, null);
  }

  public static <T> Result<T> ofFailure(Failure failure) {
    return new Result<>(null, failure);
  }

  public static <T> Result<T> ofFailure(ErrorCode code, String message) {
    return ofFailure(Failures.create(code, message));
  }

  /** Returns {@link #DONE} if a check found no {@code refusal}. */
  public static Result<Empty> fromRefusal(@Nullable Failure refusal) {
    return refusal == null ? DONE : ofFailure(refusal);
  }

  /**
   * Chains asynchronous steps: a value goes to {@code nextStep}, and a failure to {@code callback}.
   */
  public static <T, U> Consumer<Result<T>> forwardFailure(
      Consumer<Result<U>> callback, Consumer<T> nextStep) {
    return result -> {
      if (result.isSuccess()) {
        nextStep.accept(result.getValue());
      } else {
        callback.accept(ofFailure(result.getFailure()));
      }
    };
  }

  public boolean isSuccess() {
    return failure == null;
  }

  public boolean isFailure() {
    return failure != null;
  }

  public boolean hasErrorCode(ErrorCode code) {
    return failure != null && failure.getCode() == code;
  }

  public T getValue() {
    if (value == null) {
      throw new IllegalStateException("result=" + this + " has no value");
    }
    return value;
  }

  public Failure getFailure() {
    if (failure == null) {
      throw new IllegalStateException("result=" + this + " has no failure");
    }
    return failure;
  }

  /** Transforms the value, and keeps a failure unchanged. */
  public <U> Result<U> map(Function<? super T, U> function) {
    return failure == null ? ofValue(function.apply(getValue())) : ofFailure(failure);
  }

  /** Applies a step that may itself fail to the value, and keeps a failure unchanged. */
  public <U> Result<U> flatMap(Function<? super T, Result<U>> function) {
    return failure == null ? function.apply(getValue()) : ofFailure(failure);
  }

  @Override
  public String toString() {
    return failure == null ? String.valueOf(value) : Failures.formatFailure(failure);
  }
}
